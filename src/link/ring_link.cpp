#include "link/ring_link.hpp"

#include <algorithm>
#include <atomic>

#include "link/footprint.hpp"
#include "relay/base/window.hpp"

namespace relay {

/// Processors fetch cache lines in pairs, so writers that differ are kept 128 bytes apart.
struct RingLink::Counters {
  // The producer writes these.
  alignas(128) std::atomic<std::uint64_t> written;
  /// The records up to this count should be read without waiting for more.
  std::atomic<std::uint64_t> pressing;
  std::atomic<std::uint64_t> epoch;
  std::atomic<std::uint64_t> item_bytes;
  std::atomic<bool> has_more;
  std::atomic<bool> is_closed;
  // The consumer writes this.
  alignas(128) std::atomic<std::uint64_t> released;
  // The producer sets this when the ring is full, and the consumer clears it as it rings.
  alignas(128) std::atomic<bool> wants_room;
};

static_assert(std::atomic<std::uint64_t>::is_always_lock_free);

std::size_t RingLink::shared_bytes(const BufferSizes& sizes) {
  return 2 * ring_mapping_bytes(sizes);
}

RingLink::RingLink(os::Mapping memory, End end, const BufferSizes& sizes,
                   std::shared_ptr<const Doorbell> peer)
    : memory_(std::move(memory)),
      sizes_(sizes),
      peer_(std::move(peer)),
      out_(cursor_in_ring(end == End::first ? 0 : 1)),
      in_(cursor_in_ring(end == End::first ? 1 : 0)) {}

RingLink::RingLink(const BufferSizes& sizes)
    : memory_(os::Mapping::anonymous(ring_mapping_bytes(sizes))),
      sizes_(sizes),
      out_(cursor_in_ring(0)),
      in_(cursor_in_ring(0)) {}

RingLink::~RingLink() {
  out_.counters->is_closed.store(true);
  wake_peer();
}

void RingLink::begin(const Cargo& cargo) {
  cargo_ = cargo;
  ring_records_ = sizes_.ring_bytes / cargo.record_bytes;
  block_records_ = sizes_.block_bytes / cargo.record_bytes;
  guard_records_ = round_up(detail::window_slack_bytes, cargo.record_bytes) / cargo.record_bytes;
  has_announced_cargo_ = false;
  out_.peers_count = out_.own_count;
  out_.slot = 0;
  in_.slot = 0;
}

std::span<std::byte> RingLink::reserve() {
  const std::size_t wanted = std::min(block_records_, ring_records_ - out_.slot);
  // Pairs with the store in release(): the consumer has finished with the slots that it gave up.
  if (free_records() < wanted) out_.peers_count = out_.counters->released.load();
  if (free_records() == 0 && !out_.counters->wants_room.load(std::memory_order_relaxed)) {
    out_.counters->wants_room.store(true);
    out_.peers_count = out_.counters->released.load();
  }
  const std::size_t records = fault_ == LinkFault::none ? std::min(wanted, free_records()) : 0;
  return {out_.records + out_.slot * cargo_.record_bytes, records * cargo_.record_bytes};
}

void RingLink::send(std::size_t bytes, SendReason reason) {
  // Each may have been long in filling, so P8 allows no more, however large the ring.
  constexpr int blocks_per_batch = 4;
  publish(bytes, /*has_more=*/reason != SendReason::last);
  const bool can_wait = reason == SendReason::full && sends_in_batches_ &&
                        ++unpressed_blocks_ < blocks_per_batch && !is_nearly_full();
  if (!can_wait) press_peer();
}

void RingLink::publish(std::size_t bytes, bool has_more) {
  if (!has_announced_cargo_) {
    // The store of `written` below publishes these.
    out_.counters->epoch.store(cargo_.epoch, std::memory_order_relaxed);
    out_.counters->item_bytes.store(cargo_.item_bytes, std::memory_order_relaxed);
    has_announced_cargo_ = true;
  }
  move_on(out_, bytes);
  // Both pair with the loads in look_for_records(). A reader that sees the end of a stream sees all
  // its records, and at worst hears of the end a moment late.
  out_.counters->written.store(out_.own_count, std::memory_order_release);
  out_.counters->has_more.store(has_more, std::memory_order_release);
}

bool RingLink::is_pressing() const {
  const Counters& counters = *in_.counters;
  // The end of a stream, or of the link, may come without records, and must be noticed too.
  return counters.pressing.load() > in_.own_count || (has_more_ && !counters.has_more.load()) ||
         counters.is_closed.load();
}

std::span<const std::byte> RingLink::peek() {
  if (in_.peers_count == in_.own_count) look_for_records();
  const auto records = std::min<std::uint64_t>(
      {in_.peers_count - in_.own_count, block_records_, ring_records_ - in_.slot});
  return {in_.records + in_.slot * cargo_.record_bytes, records * cargo_.record_bytes};
}

void RingLink::release(std::size_t bytes) {
  move_on(in_, bytes);
  // Pairs with the loads in reserve(), and with the producer's store of wants_room.
  in_.counters->released.store(in_.own_count);
  // Waking the producer for less than half a ring would have the two trade places all the time.
  const bool is_worth_waking = in_.peers_count - in_.own_count <= ring_records_ / 2;
  if (is_worth_waking && in_.counters->wants_room.load()) {
    in_.counters->wants_room.store(false);
    wake_peer();
  }
}

RingLink::Cursor RingLink::cursor_in_ring(std::size_t ring) const {
  static_assert(sizeof(Counters) + detail::window_slack_bytes <= ring_overhead_bytes);
  std::byte* const start = memory_.bytes().data() + ring * ring_mapping_bytes(sizes_);
  return {.counters = reinterpret_cast<Counters*>(start), .records = start + sizeof(Counters)};
}

std::size_t RingLink::free_records() const {
  return ring_records_ - guard_records_ - (out_.own_count - out_.peers_count);
}

void RingLink::move_on(Cursor& cursor, std::size_t bytes) const {
  const std::size_t records = bytes / cargo_.record_bytes;
  cursor.own_count += records;
  cursor.slot += records;
  if (cursor.slot == ring_records_) cursor.slot = 0;
}

bool RingLink::is_nearly_full() {
  const auto seems_so = [&] { return free_records() <= block_records_; };
  if (seems_so()) out_.peers_count = out_.counters->released.load();
  return seems_so();
}

void RingLink::press_peer() {
  unpressed_blocks_ = 0;
  // Pairs with the load in is_pressing(), and with the peer's arming of its doorbell.
  out_.counters->pressing.store(out_.own_count);
  wake_peer();
}

void RingLink::look_for_records() {
  const Counters& counters = *in_.counters;
  // In this order, so that nothing sent before the close is missed.
  const bool is_closed = counters.is_closed.load();
  has_more_ = counters.has_more.load();
  const std::uint64_t written = counters.written.load();
  if (written == in_.own_count) {
    if (is_closed) fault_ = LinkFault::closed;
  } else if (counters.epoch.load(std::memory_order_relaxed) != cargo_.epoch) {
    // The peer has started the next epoch, and these records will keep.
  } else if (counters.item_bytes.load(std::memory_order_relaxed) != cargo_.item_bytes) {
    fault_ = LinkFault::mismatched;
  } else {
    in_.peers_count = written;
  }
}

void RingLink::wake_peer() const {
  if (peer_) peer_->ring();
}

}  // namespace relay
