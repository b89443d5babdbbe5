#include "link/lane_link.hpp"

#include <utility>

namespace relay {

LaneLink::LaneLink(std::shared_ptr<LaneOutlet> outlet, int exit, std::shared_ptr<LaneWriter> writer)
    : outlet_(std::move(outlet)), writer_(std::move(writer)), pool_(*outlet_->pool), exit_(exit) {}

std::span<std::byte> LaneLink::reserve() {
  if (block_ == LanePool::no_block && !take_block()) {
    // The gateway looks for waiters after it has given blocks back, and this tries again after it
    // has said that it waits. So one of them sees what the other did.
    if ((pool_.waiting(exit_).load() & own_bit()) != 0) return {};
    pool_.waiting(exit_) |= own_bit();
    is_waiting_ = true;
    if (writer_) writer_->note_refusal();
    if (!pool_.is_refill_coming()) wake_gateway();
    if (!take_block()) return {};
  }
  const std::size_t block_bytes = pool_.sizes().block_bytes;
  room_form_ = cargo_.can_narrow(block_bytes) ? preferred_form_ : Form{};
  const std::size_t record_bytes = cargo_.in(room_form_).record_bytes;
  const std::size_t records = (block_bytes - room_form_.constant_bytes()) / record_bytes;
  return pool_.memory_of(block_).subspan(LanePool::head_bytes,
                                         (records - room_form_.spare_records()) * record_bytes);
}

bool LaneLink::take_block() {
  block_ = pool_.take_own_block(outlet_->writer, exit_);
  is_block_its_own_ = block_ != LanePool::no_block;
  if (!is_block_its_own_) block_ = pool_.take_shared_block(exit_);
  if (block_ == LanePool::no_block) return false;
  if (std::exchange(is_waiting_, false)) pool_.waiting(exit_) &= ~own_bit();
  return true;
}

Holding LaneLink::send(std::size_t bytes, SendReason reason) {
  // A gateway that sees a block sees the promise before it, and all blocks before its end.
  if (reason != SendReason::last && !std::exchange(is_streaming_, true)) outlet_->begin_stream();
  if (is_streaming_ && writer_) writer_->note_promise();
  const bool is_cause_to_send = bytes > 0 && seal(bytes, reason == SendReason::full);
  if (reason == SendReason::last) return send_last(/*has_sealed=*/bytes > 0);
  if (reason == SendReason::overdue) {
    outlet_->wake_gateway_later();
    return Holding::nothing;
  }
  if (reason != SendReason::full || !outlet_->sends_in_batches) return wake_gateway();
  if (is_cause_to_send) return wake_gateway();
  const std::uint64_t collections = pool_.collections();
  return std::exchange(collections_, collections) == collections ? Holding::continued
                                                                 : Holding::begun;
}

bool LaneLink::seal(std::size_t bytes, bool is_full) {
  const LanePool::BlockNumber block = std::exchange(block_, LanePool::no_block);
  if (is_block_its_own_ && is_full) block_ = pool_.take_shared_block(exit_);
  pool_.label_of(block) = {
      .epoch = cargo_.epoch,
      .constant = room_form_.constant,
      .item_bytes = static_cast<std::uint32_t>(cargo_.item_bytes),
      .bytes = static_cast<std::uint32_t>(bytes),
      .items = static_cast<std::uint32_t>(bytes / cargo_.in(room_form_).record_bytes -
                                          escapes_ * Form::escape_extra_records),
      .next = LanePool::no_block,
      .earlier = std::exchange(outlet_->sealed[outlet_->seals++ % outlet_->sealed.size()],
                               static_cast<std::uint16_t>(block)),
      .exit = static_cast<std::uint16_t>(exit_),
      .writer = static_cast<std::uint8_t>(outlet_->writer),
      .is_narrow = room_form_.is_narrow,
      .is_full = is_full,
      .is_lanes_own = is_block_its_own_ && block_ == LanePool::no_block};
  return pool_.seal(block);
}

Holding LaneLink::send_last(bool has_sealed) {
  if (writer_) writer_->note_end_of_stream();
  const bool was_streaming = std::exchange(is_streaming_, false);
  const Holding holding = was_streaming ? outlet_->end_stream() : Holding::nothing;
  // The writer's own promise ends last, when its turn does.
  if (writer_ && writer_->has_promised_all() && (was_streaming || has_sealed))
    return Holding::begun;
  if (was_streaming) return holding;
  if (!outlet_->sends_in_batches) return wake_gateway();
  outlet_->wake_gateway_later();
  return Holding::nothing;
}

Holding LaneLink::wake_gateway() const {
  outlet_->wake_gateway();
  return Holding::nothing;
}

}  // namespace relay
