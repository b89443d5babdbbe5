#include "link/lane_pool.hpp"

#include <utility>

#include "link/footprint.hpp"
#include "os/text.hpp"
#include "relay/base/error.hpp"

namespace relay {
namespace {

constexpr std::size_t line_bytes = 64;
constexpr std::size_t line_pair_bytes = 128;

}  // namespace

struct LanePool::Header {
  alignas(line_pair_bytes) Sizes sizes;
  std::atomic<int> burst;
  // The ends of the ring of free blocks. They count on for ever, so neither repeats a value.
  alignas(line_pair_bytes) std::atomic<std::uint64_t> taken;
  std::atomic<std::uint64_t> freed;
  std::atomic<int> leaving;
  /// The sealed blocks are a stack, which the gateway takes whole.
  std::atomic<BlockNumber> last_sealed;
  std::atomic<std::uint64_t> collections;
  std::atomic<Writers> streaming;
};

struct LanePool::Exit {
  /// Sealed, and not yet given back.
  std::atomic<int> blocks;
  std::atomic<Writers> waiting;
};

/// Offsets, after the header.
struct LanePool::Layout {
  explicit Layout(const Sizes& sizes)
      : own_blocks(round_up(sizeof(Header) + sizes.exits * sizeof(Exit), line_bytes)),
        free(own_blocks + sizes.lanes() * sizeof(BlockNumber)),
        labels(round_up(free + sizes.blocks * sizeof(BlockNumber), line_bytes)),
        blocks(round_up(labels + sizes.blocks * sizeof(Label), page_bytes)),
        end(round_up(blocks + sizes.blocks * sizes.stride(), page_bytes)) {}

  std::size_t own_blocks, free, labels, blocks, end;
};

std::size_t LanePool::Sizes::stride() const {
  return round_up(block_bytes + margin_bytes, line_bytes);
}

std::size_t LanePool::bytes_for(const Sizes& sizes) {
  return Layout{sizes}.end;
}

LanePool::LanePool(SharedPool::Memory memory, const Sizes& sizes)
    : memory_(std::move(memory)),
      header_(reinterpret_cast<Header*>(memory_.bytes.data())),
      sizes_(sizes) {
  lay_out();
  header_->sizes = sizes;
  header_->burst = sizes.blocks;
  header_->last_sealed = no_block;
  header_->freed = sizes.shared_blocks();
  for (int lane = 0; lane < sizes.lanes(); ++lane) own_blocks_[lane] = lane;
  for (int place = 0; place < sizes.shared_blocks(); ++place) free_[place] = sizes.lanes() + place;
}

LanePool::LanePool(SharedPool::Memory memory)
    : memory_(std::move(memory)),
      header_(reinterpret_cast<Header*>(memory_.bytes.data())),
      sizes_(header_->sizes) {
  lay_out();
}

void LanePool::lay_out() {
  const Layout layout{sizes_};
  if (layout.end > memory_.bytes.size()) {
    throw Error(concat("a neighbour's shared memory has ", memory_.bytes.size(), " bytes, not ",
                       layout.end));
  }
  std::byte* const start = memory_.bytes.data();
  stride_ = sizes_.stride();
  exits_ = reinterpret_cast<Exit*>(start + sizeof(Header));
  own_blocks_ = reinterpret_cast<std::atomic<BlockNumber>*>(start + layout.own_blocks);
  free_ = reinterpret_cast<std::atomic<BlockNumber>*>(start + layout.free);
  labels_ = reinterpret_cast<Label*>(start + layout.labels);
  blocks_ = start + layout.blocks;
}

int LanePool::free_blocks() const {
  // In this order, so that the difference is never negative.
  const std::uint64_t taken = header_->taken.load();
  return static_cast<int>(header_->freed.load() - taken);
}

bool LanePool::may_share(int exit) const {
  const int shared = sizes_.shared_blocks();
  return sizes_.exits == 1 || exits_[exit].blocks.load() < shared - shared / 4;
}

std::atomic<LanePool::Writers>& LanePool::streaming() const {
  return header_->streaming;
}

std::atomic<LanePool::Writers>& LanePool::waiting(int exit) const {
  return exits_[exit].waiting;
}

LanePool::BlockNumber LanePool::take_own_block(int writer, int exit) {
  // Pairs with give_back(), which stores nothing more until this block has been sealed again.
  const BlockNumber block = own_block(writer, exit).load();
  if (block != no_block) own_block(writer, exit).store(no_block, std::memory_order_relaxed);
  return block;
}

LanePool::BlockNumber LanePool::take_shared_block(int exit) {
  if (!may_share(exit)) return no_block;
  // The load of `freed` pairs with give_back(): the gateway has finished with the block.
  for (std::uint64_t taken = header_->taken.load(); taken < header_->freed.load();) {
    const BlockNumber block = free_[taken % sizes_.blocks].load(std::memory_order_relaxed);
    if (!header_->taken.compare_exchange_weak(taken, taken + 1)) continue;
    __builtin_prefetch(&labels_[block], /*for writing*/ 1);
    return block;
  }
  return no_block;
}

bool LanePool::seal(BlockNumber block) {
  Label& label = labels_[block];
  const int blocks = ++exits_[label.exit].blocks;
  // Pairs with the exchange in collect().
  BlockNumber earlier = header_->last_sealed.load();
  do {
    label.next = earlier;
  } while (!header_->last_sealed.compare_exchange_weak(earlier, block));
  // The gateway is given some time to notice a low pool on a turn that it has anyway.
  return blocks % header_->burst.load(std::memory_order_relaxed) == 0 ||
         free_blocks() + header_->leaving.load() <= low_water() / 3;
}

std::uint64_t LanePool::collections() const {
  return header_->collections.load(std::memory_order_relaxed);
}

bool LanePool::is_refill_coming() const {
  return header_->leaving.load() > low_water();
}

void LanePool::set_leaving(int blocks) {
  if (header_->leaving.load() != blocks) header_->leaving.store(blocks);
}

void LanePool::set_burst(int blocks) {
  if (header_->burst.load() != blocks) header_->burst.store(blocks);
}

LanePool::BlockNumber LanePool::collect() {
  if (header_->last_sealed.load() == no_block) return no_block;
  header_->collections.store(collections() + 1, std::memory_order_relaxed);
  BlockNumber oldest = no_block;
  for (BlockNumber block = header_->last_sealed.exchange(no_block); block != no_block;) {
    __builtin_prefetch(&labels_[labels_[block].earlier], /*for writing*/ 1);
    const BlockNumber earlier = std::exchange(labels_[block].next, oldest);
    oldest = std::exchange(block, earlier);
  }
  return oldest;
}

void LanePool::give_back(BlockNumber block) {
  const Label& label = labels_[block];
  --exits_[label.exit].blocks;
  if (label.is_lanes_own) return own_block(label.writer, label.exit).store(block);
  const std::uint64_t freed = header_->freed.load(std::memory_order_relaxed);
  free_[freed % sizes_.blocks].store(block, std::memory_order_relaxed);
  header_->freed.store(freed + 1);
}

bool LanePool::has_own_block(int writer, int exit) const {
  return own_block(writer, exit).load() != no_block;
}

}  // namespace relay
