// What all the lanes of one process have in common, through whichever gateways they lead.
//
// On a shared core a writer's hundreds of stages are cold at each of its turns, so it should have
// few and long ones. A turn ends at the first pool that runs dry. So a writer that has been refused
// waits, for a while, until none is nearly dry.
//
// A lane promises more only with its first full block, and a gateway that has no promise sends all
// its chains, however short. So a writer that is refused in mid-stream promises more to all the gateways at once.
#pragma once

#include <array>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "link/lane_pool.hpp"
#include "link/link.hpp"

namespace relay {

/// What one writer's lanes through one gateway have in common.
struct LaneOutlet {
  std::shared_ptr<LanePool> pool;
  /// Its place among the pool's.
  int writer = 0;
  std::function<void()> wake_gateway;
  /// At the end of this turn. Overdue blocks come by the hundred, and on a shared core the gateway
  /// might otherwise be woken for each.
  std::function<void()> wake_gateway_later = wake_gateway;
  /// A full block then does not wake the gateway until that has cause to send.
  bool sends_in_batches = false;
  /// There are too many pools on this machine for the caches to hold.
  bool outlasts_the_cache = false;
  /// The promises of more that are open.
  int streams = 0;
  /// The last few blocks sealed, as a ring.
  std::array<std::uint16_t, 8> sealed{};
  std::size_t seals = 0;

  LanePool::Writers own_bit() const { return LanePool::Writers{1} << writer; }
  void begin_stream();
  /// Wakes the gateway if nobody else will.
  Holding end_stream();
};

class LaneWriter {
 public:
  /// A pool that stays dry for `patience` is no longer waited for: its gateway may be paused.
  LaneWriter(std::vector<std::shared_ptr<LaneOutlet>> outlets, Duration patience);

  void set_time(Time now) { now_ = now; }
  /// For a lane that was refused. If not, a gateway will wake this writer, or else deadline() will.
  bool may_resume();
  Time deadline() const { return now_ < deadline_ ? deadline_ : never; }

  void note_promise() { is_streaming_ = true; }
  void note_refusal();
  bool has_promised_all() const { return has_promised_all_; }
  void note_end_of_stream() { has_stream_ended_ = true; }
  /// Call once the lanes have been flushed.
  void finish_turn();

 private:

  /// A bit for each gateway.
  LanePool::Writers dry_pools() const;
  void stop_waiting();

  std::vector<std::shared_ptr<LaneOutlet>> outlets_;
  LanePool::Writers own_bit_;
  Duration patience_;
  Time now_{};
  Time deadline_ = never;
  /// Some lane has promised more, and so will be told of the end.
  bool is_streaming_ = false;
  bool has_promised_all_ = false;
  bool has_stream_ended_ = false;
  LanePool::Writers stalled_pools_ = 0;
  /// The waiters that it has joined, of some exit.
  std::atomic<LanePool::Writers>* waiters_ = nullptr;
};

}  // namespace relay
