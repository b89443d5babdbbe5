#include "link/framed_link.hpp"

#include <algorithm>
#include <cstring>
#include <utility>

#include "link/footprint.hpp"
#include "relay/base/window.hpp"

namespace relay {
namespace {

constexpr std::size_t outgoing_records_offset = frame_header_bytes + packing_headroom_bytes;

static_assert(frame_buffer_bytes({}) >= outgoing_records_offset + packing_slack_bytes);
static_assert(frame_buffer_bytes({}) >= lane_bytes + 2 * frame_header_bytes + packing_slack_bytes);

}  // namespace

FramedLink::FramedLink(const FrameSequences& sequences, const BufferSizes& sizes, bool may_pack)
    : sequences_(sequences),
      max_payload_bytes_(sizes.frame_bytes),
      may_pack_(may_pack),
      outgoing_(frame_buffer_bytes(sizes)),
      incoming_(frame_buffer_bytes(sizes)) {}

void FramedLink::begin(const Cargo& cargo) {
  cargo_ = cargo;
}

std::span<std::byte> FramedLink::reserve() {
  if ((held_bytes_ == 0 && !drain()) || fault_ != LinkFault::none) return {};
  const std::size_t records = (max_payload_bytes_ - held_bytes_) / cargo_.record_bytes;
  return std::span{outgoing_}.subspan(held_bytes_ + outgoing_records_offset,
                                      records * cargo_.record_bytes);
}

void FramedLink::send_frame(std::size_t bytes, bool has_more) {
  const auto buffer = std::span{outgoing_}.subspan(held_bytes_);
  std::optional<std::size_t> packed_bytes;
  if (may_pack_) {
    packed_bytes = pack(buffer.subspan(frame_header_bytes, packing_headroom_bytes + bytes),
                        cargo_.record_bytes);
  }
  const auto frame = packed_bytes
                         ? buffer.first(frame_header_bytes + *packed_bytes)
                         : buffer.subspan(packing_headroom_bytes, frame_header_bytes + bytes);
  sequences_.sending.seal(frame, static_cast<std::uint32_t>(cargo_.epoch),
                          static_cast<std::uint32_t>(cargo_.item_bytes), packed_bytes.has_value(),
                          has_more);
  ++traffic_.frames_sent;
  if (!packed_bytes && held_bytes_ == 0) {
    unsent_ = frame;
  } else {
    if (!packed_bytes) std::memmove(buffer.data(), frame.data(), frame.size());
    held_bytes_ += frame.size();
    // Half a packet costs nearly as much as a whole one, so the room that packing freed is used.
    const std::size_t useful_bytes = std::max(max_payload_bytes_ / 6, cargo_.record_bytes);
    if (has_more && held_bytes_ + useful_bytes <= max_payload_bytes_) return;
  }
  drain();
}

bool FramedLink::drain() {
  if (held_bytes_ > 0) unsent_ = std::span{outgoing_}.first(std::exchange(held_bytes_, 0));
  while (!unsent_.empty() && fault_ == LinkFault::none) {
    const std::size_t bytes = write_stream(unsent_);
    if (bytes == 0) break;
    unsent_ = unsent_.subspan(bytes);
    traffic_.wire_bytes += bytes;
  }
  return unsent_.empty();
}

std::span<const std::byte> FramedLink::peek() {
  if (!checked_.empty() || fault_ != LinkFault::none) return checked_;
  if (!is_unpacking()) open_next_frame();
  if (is_unpacking()) checked_ = unpacker_->unpack(incoming_.data());
  return checked_;
}

void FramedLink::release(std::size_t bytes) {
  checked_ = checked_.subspan(bytes);
}

void FramedLink::open_next_frame() {
  if (!header_ && !read_header()) return;

  const auto epoch = static_cast<std::uint32_t>(cargo_.epoch);
  if (header_->epoch == epoch + 1) return;
  if (header_->epoch == epoch && header_->item_bytes != cargo_.item_bytes) {
    fault_ = LinkFault::mismatched;
    return;
  }
  const std::size_t bytes = header_->payload_bytes;
  if (header_->epoch != epoch || bytes == 0 || bytes > max_payload_bytes_ ||
      (!header_->is_packed && bytes % cargo_.record_bytes != 0)) {
    fault_ = LinkFault::damaged;
    return;
  }

  // Taking the next header too makes it one system call a frame, with nothing to move afterwards.
  if (!receive_until(bytes, bytes + frame_header_bytes)) return;
  const auto payload = std::span{incoming_}.subspan(unchecked_start_, bytes);
  if (!sequences_.receiving.check_payload(*header_, payload)) {
    fault_ = LinkFault::damaged;
    return;
  }
  if (header_->is_packed) {
    open_packed_payload(bytes);
  } else {
    checked_ = payload;
    unpacker_.reset();
  }
  has_more_ = header_->has_more;
  unchecked_start_ += bytes;
  header_.reset();
}

void FramedLink::open_packed_payload(std::size_t bytes) {
  // With all that is waiting at the back of the buffer, the front is free for the records.
  const std::size_t waiting = unchecked_end_ - unchecked_start_;
  const std::size_t new_start = incoming_.size() - packing_slack_bytes - waiting;
  std::memmove(incoming_.data() + new_start, incoming_.data() + unchecked_start_, waiting);
  unchecked_start_ = new_start;
  unchecked_end_ = new_start + waiting;

  unpacker_ = Unpacker::open(std::span{incoming_}.subspan(new_start, bytes), cargo_.record_bytes,
                             max_payload_bytes_ / cargo_.record_bytes);
  if (!unpacker_) fault_ = LinkFault::damaged;
}

bool FramedLink::read_header() {
  // A buffer full of packed frames would leave room to unpack only a few records at a time.
  const std::size_t ahead_bytes = unpacker_ ? max_payload_bytes_ / 4 * 3 : max_payload_bytes_;
  if (!receive_until(frame_header_bytes, ahead_bytes + 2 * frame_header_bytes)) return false;
  header_ = sequences_.receiving.check_header(std::span{incoming_}.subspan(unchecked_start_));
  if (!header_) {
    fault_ = LinkFault::damaged;
    return false;
  }
  unchecked_start_ += frame_header_bytes;
  return true;
}

bool FramedLink::receive_until(std::size_t needed, std::size_t wanted) {
  const std::size_t waiting = unchecked_end_ - unchecked_start_;
  if (waiting >= needed) return true;
  if (!is_stream_readable()) return false;
  if (unchecked_start_ + wanted + detail::window_slack_bytes > incoming_.size()) {
    std::memmove(incoming_.data(), incoming_.data() + unchecked_start_, waiting);
    unchecked_start_ = 0;
    unchecked_end_ = waiting;
  }

  unchecked_end_ += read_stream(std::span{incoming_}.subspan(unchecked_end_, wanted - waiting));
  return unchecked_end_ - unchecked_start_ >= needed;
}

}  // namespace relay
