// What all the lanes of one process have in common, through whichever gateways they lead.
//
// A lane promises more only with its first full block, and a gateway that has no promise sends all
// its chains, however short. So a writer that is refused in mid-stream promises more to all the
// gateways at once.
#pragma once

#include <array>
#include <functional>
#include <memory>
#include <utility>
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
  explicit LaneWriter(std::vector<std::shared_ptr<LaneOutlet>> outlets)
      : outlets_(std::move(outlets)) {}

  void note_promise() { is_streaming_ = true; }
  void note_refusal();
  bool has_promised_all() const { return has_promised_all_; }
  void note_end_of_stream() { has_stream_ended_ = true; }
  /// Call once the lanes have been flushed.
  void finish_turn();

 private:
  std::vector<std::shared_ptr<LaneOutlet>> outlets_;
  /// Some lane has promised more, and so will be told of the end.
  bool is_streaming_ = false;
  bool has_promised_all_ = false;
  bool has_stream_ended_ = false;
};

}  // namespace relay
