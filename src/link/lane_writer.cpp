#include "link/lane_writer.hpp"

#include <utility>

namespace relay {

void LaneOutlet::begin_stream() {
  if (streams++ == 0) pool->streaming() |= own_bit();
}

/// A porter ends the streams of all its lanes together, so the last of them speaks for the rest.
Holding LaneOutlet::end_stream() {
  if (--streams > 0) return Holding::nothing;
  const bool do_others_stream = (pool->streaming() &= ~own_bit()) != 0;
  // Streams tend to end at about the same time, and the last of them wakes the gateway for all. But
  // the others may be asleep, waiting for their turn after this one.
  bool may_hold = sends_in_batches && do_others_stream;
  for (int exit = 0; may_hold && exit < pool->sizes().exits; ++exit) {
    may_hold = pool->waiting(exit).load() == 0;
  }
  if (may_hold) return Holding::begun;
  wake_gateway();
  return Holding::nothing;
}

void LaneWriter::note_refusal() {
  if (!is_streaming_ || std::exchange(has_promised_all_, true)) return;
  for (const auto& outlet : outlets_) outlet->begin_stream();
}

void LaneWriter::finish_turn() {
  if (!std::exchange(has_stream_ended_, false)) return;
  if (std::exchange(has_promised_all_, false)) {
    for (const auto& outlet : outlets_) outlet->end_stream();
  }
  is_streaming_ = false;
}

}  // namespace relay
