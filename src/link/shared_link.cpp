#include "link/shared_link.hpp"

#include <algorithm>
#include <new>
#include <utility>

namespace relay {
namespace {

/// At the front of a narrow block. The store of written_records publishes it.
struct NarrowHeader {
  std::uint64_t constant;
  /// How many the block has when it is full. Its last send may add spare ones.
  std::atomic<std::uint64_t> records;
};

NarrowHeader& header_of(std::byte* block) {
  return *reinterpret_cast<NarrowHeader*>(block);
}

}  // namespace

SharedLink::SharedLink(const End& self, const End& peer,
                       std::shared_ptr<const Doorbell> peers_doorbell, const Settings& settings)
    : settings_(settings),
      peers_doorbell_(std::move(peers_doorbell)),
      out_{peer.pool, peer.pool->place_of(self.rank)},
      in_{self.pool, self.pool->place_of(peer.rank)} {
  in_.pool->set_doorbell(in_.place, peers_doorbell_);
}

SharedLink::~SharedLink() {
  out_.queue->is_closed.store(true);
  out_.pool->stir();
  press_peer();
}

/// Both ends start again at the front of the block that they are in.
void SharedLink::begin(const Cargo& cargo) {
  cargo_ = cargo;
  can_narrow_ = cargo.can_narrow(settings_.block_bytes) &&
                out_.pool->longest_queue() <= Cursor::marked_blocks;
  has_announced_cargo_ = false;
  out_.records_in_block = 0;
  in_.records_in_block = 0;
}

std::span<std::byte> SharedLink::reserve() {
  if (fault_ != LinkFault::none) return {};
  if (out_.block == nullptr && !take_block()) {
    if (out_.queue->waiting.load() == out_.blocks + 1) return {};
    out_.pool->wait_for_room(out_.place, out_.blocks);
    press_peer();
    if (!take_block()) return {};
  }
  if (out_.records_in_block == 0) begin_block();
  return {out_.first_record + out_.records_in_block * out_.record_bytes,
          (out_.block_records - out_.records_in_block) * out_.record_bytes};
}

void SharedLink::begin_block() {
  room_form_ = can_narrow_ ? preferred_form_ : Form{};
  lay_out_block(out_, room_form_);
  if (room_form_.is_narrow) {
    new (out_.block) NarrowHeader{room_form_.constant, out_.block_records};
  }
  if (out_.is_block_narrow() != room_form_.is_narrow) out_.narrow_blocks ^= out_.block_bit();
}

void SharedLink::lay_out_block(Cursor& cursor, const Form& form) const {
  const std::size_t header_bytes = form.is_narrow ? sizeof(NarrowHeader) : 0;
  cursor.first_record = cursor.block + header_bytes;
  cursor.record_bytes = cargo_.in(form).record_bytes;
  cursor.block_records =
      (settings_.block_bytes - header_bytes) / cursor.record_bytes - form.spare_records();
}

bool SharedLink::take_block() {
  SharedPool& pool = *out_.pool;
  // Pairs with the store in SharedPool::free_block().
  const std::uint64_t freed = out_.queue->freed_blocks.load();
  if (out_.blocks - freed >= pool.longest_queue()) return false;
  // The next store of written_records publishes which block it is.
  if (pool.are_blocks_shared()) {
    if (freed >= own_block_free_at_) {
      pool.take_own_block(out_.place, out_.blocks);
      own_block_free_at_ = out_.blocks + 1;
    } else if (!pool.take_shared_block(out_.place, out_.blocks)) {
      return false;
    }
  }
  out_.block = pool.memory_of(out_.place, out_.blocks);
  if (out_.queue->waiting.load(std::memory_order_relaxed) != 0) out_.queue->waiting.store(0);
  return true;
}

Holding SharedLink::send(std::size_t bytes, SendReason reason) {
  SharedPool::Queue& queue = *out_.queue;
  if (!std::exchange(has_announced_cargo_, true)) {
    // The store of written_records publishes these.
    queue.epoch.store(cargo_.epoch, std::memory_order_relaxed);
    queue.item_bytes.store(cargo_.item_bytes, std::memory_order_relaxed);
  }
  const std::uint64_t blocks_before = out_.blocks;
  if (const std::size_t records = out_.records_in_block + bytes / out_.record_bytes;
      records > out_.block_records) {
    header_of(out_.block).records.store(records, std::memory_order_relaxed);
  }
  if (bytes > 0 && move_on(out_, bytes)) out_.pool->prefetch_for_writer(out_.place, out_.blocks);
  queue.narrow_blocks.store(out_.narrow_blocks, std::memory_order_relaxed);
  // These pair with the loads in look_for_records(): a reader that sees the end of a stream sees
  // all its records. The second also orders them before the look at the peer's flag and doorbell.
  queue.written_records.store(out_.records, std::memory_order_release);
  queue.has_more.store(reason != SendReason::last);
  out_.pool->stir();

  const bool is_streaming = settings_.sends_in_batches && reason != SendReason::last;
  if (std::exchange(is_streaming_, is_streaming) != is_streaming) {
    // Streams tend to end at about the same time, and the last of them wakes the reader for all.
    const int streams = out_.pool->count_stream(is_streaming ? 1 : -1);
    if (!is_streaming && streams > 0) return Holding::begun;
  }
  if (reason == SendReason::full && settings_.sends_in_batches) {
    const std::uint64_t freed = queue.freed_blocks.load(std::memory_order_relaxed);
    if (out_.blocks - freed + 1 < out_.pool->longest_queue() && !out_.pool->is_nearly_full()) {
      return std::max(freed, pressed_blocks_) >= blocks_before ? Holding::begun
                                                               : Holding::continued;
    }
  }
  press_peer();
  return Holding::nothing;
}

void SharedLink::press_peer() {
  pressed_blocks_ = out_.blocks;
  out_.pool->press();
  if (peers_doorbell_) peers_doorbell_->ring();
}

std::span<const std::byte> SharedLink::peek() {
  if (written_records_ == in_.records) look_for_records();
  if (written_records_ == in_.records) return {};
  if (in_.block == nullptr) in_.block = in_.pool->memory_of(in_.place, in_.blocks);
  peeked_form_ = in_.is_block_narrow() ? Form{true, header_of(in_.block).constant} : Form{};
  lay_out_block(in_, peeked_form_);
  if (peeked_form_.is_narrow) {
    in_.block_records = header_of(in_.block).records.load(std::memory_order_relaxed);
  }
  const auto records = std::min<std::uint64_t>(written_records_ - in_.records,
                                               in_.block_records - in_.records_in_block);
  return {in_.first_record + in_.records_in_block * in_.record_bytes, records * in_.record_bytes};
}

void SharedLink::release(std::size_t bytes) {
  const bool has_ended_block = move_on(in_, bytes);
  in_.queue->read_records = in_.records;
  if (has_ended_block) in_.pool->free_block(in_.place);
}

bool SharedLink::move_on(Cursor& cursor, std::size_t bytes) const {
  const std::size_t records = bytes / cursor.record_bytes;
  cursor.records += records;
  cursor.records_in_block += records;
  if (cursor.records_in_block < cursor.block_records) return false;
  ++cursor.blocks;
  cursor.block = nullptr;
  cursor.records_in_block = 0;
  return true;
}

void SharedLink::look_for_records() {
  const SharedPool::Queue& queue = *in_.queue;
  // In this order, so that nothing sent before the close, or the end of a stream, is missed.
  const bool is_closed = queue.is_closed.load();
  has_more_ = queue.has_more.load();
  const std::uint64_t written = queue.written_records.load();
  if (written == in_.records) {
    if (is_closed) fault_ = LinkFault::closed;
  } else if (queue.epoch.load(std::memory_order_relaxed) != cargo_.epoch) {
    // The peer has started the next epoch, and these records will keep.
  } else if (queue.item_bytes.load(std::memory_order_relaxed) != cargo_.item_bytes) {
    fault_ = LinkFault::mismatched;
  } else {
    written_records_ = written;
    in_.narrow_blocks = queue.narrow_blocks.load(std::memory_order_relaxed);
  }
}

}  // namespace relay
