// What a gateway has waiting in the queue of its host's network interface, and what follows from
// it.
//
// That queue is first in, first out. Whatever waits there can no longer be reordered, and the
// credit for other nodes waits behind it. So while the interface is the limit, a gateway keeps only
// enough there to last until its next look, and its backlog stays in the pool.
//
// It has no I/O: it is told what was written, and what each look has found.
#pragma once

#include <cstddef>

#include "os/clock.hpp"

namespace relay {

class InterfaceQueue {
 public:
  /// Bytes that have waited so long stand in a queue, and are not merely being sent.
  static constexpr Duration standing_time = 500us;

  /// So many gateways share the interface.
  explicit InterfaceQueue(int gateways);

  /// Whether this gateway has bytes standing there for so much of the time that the link is full.
  bool is_the_limit() const { return is_the_limit_; }
  /// What the gateway has been writing.
  double bytes_per_s() const { return bytes_per_s_; }

  void note_written(std::size_t bytes) { written_bytes_ += bytes; }
  /// Call now and then while there is traffic.
  void note_sample(Time now, bool has_standing_bytes);

  /// Whether a turn of that size may be added to what a look has just found.
  bool admits(std::size_t queued_bytes, std::size_t turn_bytes);
  /// After a refusal: until there should be room.
  Duration time_to_drain() const { return time_to_drain_; }

 private:
  double full_share_;
  bool is_the_limit_ = false;

  Time sampled_at_{};
  // Since then.
  std::size_t written_bytes_ = 0;
  bool has_refused_ = false;
  // Moving averages.
  double busy_share_ = 0;
  double bytes_per_s_ = 0;

  /// How long the queue is to last. It grows whenever a look comes too late.
  double horizon_s_;
  bool is_refusing_ = false;
  Duration time_to_drain_{};
};

}  // namespace relay
