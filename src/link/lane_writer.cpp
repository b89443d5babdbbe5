#include "os/xknob.hpp"
#include "link/lane_writer.hpp"

#include <algorithm>
#include <bit>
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

LaneWriter::LaneWriter(std::vector<std::shared_ptr<LaneOutlet>> outlets, Duration patience)
    : outlets_(std::move(outlets)), own_bit_(outlets_.front()->own_bit()), patience_(patience) {}

void LaneWriter::note_refusal() {
  if (!XK("ALL", 1)) return;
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

bool LaneWriter::may_resume() {
  stop_waiting();
  const LanePool::Writers dry = dry_pools();
  stalled_pools_ = now_ < deadline_ ? stalled_pools_ & dry : dry;
  XC("stalled", now_ >= deadline_ && dry != 0);
  if (dry != stalled_pools_) {
    LanePool& pool = *outlets_[std::countr_zero(dry & ~stalled_pools_)]->pool;
    // No more than one exit can be at its limit.
    std::atomic<LanePool::Writers>& waiters = pool.waiting(pool.may_share(0) ? 0 : 1);
    // As in LaneLink::reserve(), it looks again once it has said that it waits.
    if ((waiters.fetch_or(own_bit_) & own_bit_) == 0) waiters_ = &waiters;
    if (pool.is_nearly_dry()) {
      deadline_ = std::min(deadline_, now_ + patience_);
      return false;
    }
    stop_waiting();
  }
  deadline_ = never;
  return true;
}

LanePool::Writers LaneWriter::dry_pools() const {
  LanePool::Writers dry = 0;
  for (std::size_t gateway = 0; gateway < outlets_.size(); ++gateway) {
    dry |= static_cast<LanePool::Writers>(outlets_[gateway]->pool->is_nearly_dry()) << gateway;
  }
  return dry;
}

void LaneWriter::stop_waiting() {
  if (waiters_ != nullptr) *std::exchange(waiters_, nullptr) &= ~own_bit_;
}

}  // namespace relay
