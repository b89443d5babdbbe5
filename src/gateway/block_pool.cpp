#include "os/trial.hpp"
#include "gateway/block_pool.hpp"

#include "link/footprint.hpp"

namespace relay {
namespace {

std::size_t stride_of(std::size_t block_bytes) {
  constexpr std::size_t line_bytes = 64;
  return round_up(Block::records_offset + block_bytes + packing_slack_bytes, line_bytes);
}

}  // namespace

std::size_t BlockPool::footprint(std::size_t block_bytes) {
  // Besides the block: its place in the free list, and in the list of a write's parts.
  return stride_of(block_bytes) + sizeof(Block) + sizeof(Block*) + 2 * sizeof(std::span<std::byte>);
}

BlockPool::BlockPool(int blocks, std::size_t block_bytes)
    : memory_(os::Mapping::anonymous(round_up(blocks * stride_of(block_bytes), TRIAL(HUGE, 0) && block_bytes > 2000 ? 2 << 20 : 1))), blocks_(blocks) {
  const std::size_t stride = stride_of(block_bytes);
  free_.reserve(blocks);
  for (int index = blocks - 1; index >= 0; --index) {
    blocks_[index].memory = memory_.bytes().subspan(index * stride, stride);
    free_.push_back(&blocks_[index]);
  }
}

Block& BlockPool::take() {
  Block& block = *free_.back();
  free_.pop_back();
  block.payload = block.memory.subspan(Block::records_offset, 0);
  return block;
}

}  // namespace relay
