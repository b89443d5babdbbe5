#include "gateway/block_codec.hpp"

#include <cstring>

#include "link/runs.hpp"
#include "link/stretches.hpp"

namespace relay {
namespace {

bool has_one_byte_tags(const Cargo& cargo) {
  return cargo.item_bytes > 0 && cargo.record_bytes == cargo.item_bytes + 1;
}

/// The first of that many items, or null. The block has room for all of them and their tags.
const std::byte* unpacked_items(const Block& block, std::span<const std::byte> items,
                                std::size_t count, const Cargo& cargo) {
  if (block.is_packed) {
    auto unpacker = Unpacker::open(items, cargo.item_bytes, count);
    if (!unpacker) return nullptr;
    items = unpacker->unpack(block.memory.data() + count * (cargo.record_bytes - cargo.item_bytes));
  }
  return items.size() == count * cargo.item_bytes ? items.data() : nullptr;
}

std::span<const std::byte> restore_sorted(const Block& block, const Cargo& cargo,
                                          std::size_t max_records) {
  RunReader runs;
  if (!has_one_byte_tags(cargo) || !runs.open(block.payload, max_records)) return {};
  const std::byte* const items = unpacked_items(block, runs.items(), runs.count(), cargo);
  if (items == nullptr) return {};
  return runs.restore(items, cargo.item_bytes, block.memory.data());
}

std::span<const std::byte> restore_stretches(const Block& block, const Cargo& cargo,
                                             std::size_t max_records) {
  const auto table = Stretches::read(block.payload, cargo, max_records);
  if (!table || cargo.item_bytes == 0) return {};
  const std::byte* const items =
      unpacked_items(block, block.payload.subspan(table->table_bytes()), table->count(), cargo);
  if (items == nullptr) return {};
  return table->restore(items, block.memory.data());
}

}  // namespace

void BlockEncoder::encode(Block& block, const Cargo& cargo, const Choices& choices) {
  const Cargo sizes = cargo.in(block.form);
  const auto stretches = Stretches::find(block.payload, sizes);
  const auto runs = !stretches && has_one_byte_tags(sizes) && choices.sorts
                        ? RunWriter::sort(block.payload, sizes.item_bytes)
                        : std::nullopt;
  block.is_sorted = stretches || runs;
  if (stretches) block.payload = stretches->strip_tags(block.payload);
  if (runs) block.payload = runs->items();

  const std::span buffer{block.payload.data() - packing_headroom_bytes,
                         packing_headroom_bytes + block.payload.size()};
  const std::size_t row_bytes = block.is_sorted ? sizes.item_bytes : sizes.record_bytes;
  const auto packed_bytes = should_try_packing(choices) ? pack(buffer, row_bytes) : std::nullopt;
  block.is_packed = packed_bytes.has_value();
  unpacked_blocks_ = block.is_packed ? 0 : unpacked_blocks_ + 1;
  if (packed_bytes) block.payload = buffer.first(*packed_bytes);

  if (stretches) block.payload = stretches->put_table_before(block.payload);
  if (runs) block.payload = runs->put_table_before(block.payload);
  std::memcpy(block.payload.data() + block.payload.size(), &block.form.constant,
              block.form.constant_bytes());
  block.payload = {block.payload.data(), block.payload.size() + block.form.constant_bytes()};
}

bool BlockEncoder::should_try_packing(const Choices& choices) const {
  constexpr std::uint64_t first_tries = 4;
  constexpr std::uint64_t blocks_per_try = 64;
  return choices.may_pack && (!choices.tries_seldom || unpacked_blocks_ < first_tries ||
                              unpacked_blocks_ % blocks_per_try == 0);
}

/// Anything but plain records goes to the back, and becomes records at the front.
std::span<std::byte> BlockDecoder::room_for(const Block& block, std::size_t bytes) {
  const bool is_plain = !block.is_packed && !block.is_sorted;
  const std::size_t back = block.memory.size() - packing_slack_bytes - bytes;
  return block.memory.subspan(is_plain ? Block::records_offset : back, bytes);
}

bool BlockDecoder::take_constant(Block& block) {
  const std::size_t bytes = block.form.constant_bytes();
  if (block.payload.size() <= bytes) return false;
  std::memcpy(&block.form.constant, block.payload.last(bytes).data(), bytes);
  block.payload = block.payload.first(block.payload.size() - bytes);
  return true;
}

std::span<const std::byte> BlockDecoder::decode(const Block& block, const Cargo& cargo,
                                                std::size_t block_bytes) {
  if (block.form.is_narrow && !cargo.can_narrow(block_bytes)) return {};
  const Cargo sizes = cargo.in(block.form);
  if (block.is_sorted) {
    const auto restore = Stretches::is_form_of(block.payload) ? restore_stretches : restore_sorted;
    return restore(block, sizes, block_bytes / sizes.record_bytes);
  }
  if (!block.is_packed) {
    if (block.payload.size() % sizes.record_bytes != 0) return {};
    return block.payload;
  }
  if (!unpacker_) {
    unpacker_ = Unpacker::open(block.payload, sizes.record_bytes, block_bytes / sizes.record_bytes);
    if (!unpacker_) return {};
  }
  return unpacker_->unpack(block.memory.data());
}

bool BlockDecoder::finish() {
  if (unpacker_ && !unpacker_->is_finished()) return false;
  unpacker_.reset();
  return true;
}

}  // namespace relay
