#include "gateway/block_pool.hpp"

#include <utility>

#include "link/footprint.hpp"
#include "os/streaming_copy.hpp"

namespace relay {
namespace {

constexpr std::size_t line_bytes = 64;

std::size_t stride_of(std::size_t block_bytes) {
  return round_up(Block::records_offset + block_bytes + packing_slack_bytes, line_bytes);
}

}  // namespace

std::size_t BlockPool::footprint(std::size_t block_bytes) {
  // Besides the block: its place in the free list, and in the list of a write's parts.
  return stride_of(block_bytes) + sizeof(Block) + sizeof(Block*) + 2 * sizeof(std::span<std::byte>);
}

std::size_t BlockPool::bytes_for(int blocks, std::size_t block_bytes) {
  return blocks * stride_of(block_bytes);
}

BlockPool::BlockPool(std::span<std::byte> memory, std::size_t block_bytes)
    : blocks_(memory.size() / stride_of(block_bytes)) {
  const std::size_t stride = stride_of(block_bytes);
  free_.reserve(blocks_.size());
  for (std::size_t index = blocks_.size(); index-- > 0;) {
    blocks_[index].memory = memory.subspan(index * stride, stride);
    free_.push_back(&blocks_[index]);
  }
}

Block& BlockPool::take() {
  Block& block = *free_.back();
  free_.pop_back();
  block.payload = block.memory.subspan(Block::records_offset, 0);
  return block;
}

Block& BlockPool::move_out_of_cache(Block& block) {
  if (!os::can_bypass_cache || free_.empty()) return block;
  Block& copy = *std::exchange(free_.back(), &block);
  const std::span<std::byte> memory = copy.memory;
  const auto offset = static_cast<std::size_t>(block.payload.data() - block.memory.data());
  const std::size_t start = offset / line_bytes * line_bytes;
  const std::size_t end = round_up(offset + block.payload.size(), line_bytes);
  os::copy_past_cache(&memory[start], &block.memory[start], end - start);
  os::order_copies();
  copy = block;
  copy.memory = memory;
  copy.payload = memory.subspan(offset, block.payload.size());
  return copy;
}

}  // namespace relay
