// A trial: the outgoing blocks of all the gateways on a node, as one pool. Each gateway brings a
// slice of shared memory, as large as its private pool would be, and may take from any slice.
//
// Nothing is locked. A count of spare blocks says whether one may be taken, and a bit for each
// block says which. One block for each link is never spare. Only for equal nodes on three hops.
#pragma once

#include <array>
#include <atomic>
#include <bit>
#include <deque>
#include <memory>
#include <utility>
#include <vector>

#include "link/footprint.hpp"
#include "link/shared_pool.hpp"
#include "porter/block_pool.hpp"
#include "porter/gateway_sizes.hpp"
#include "porter/knob.hpp"

namespace relay {

/// When a gateway's longest chain leaves.
enum class NodePoolRule : std::uint8_t {
  off,
  node_is_low,
  /// As with a private pool. Sharing then only takes the overflow.
  own_share_is_full,
  /// A control: the same memory and atomic steps, but no gateway takes more than it brought.
  no_borrowing,
};

inline NodePoolRule node_pool_rule() {
  static const auto rule = static_cast<NodePoolRule>(knob("NODE_POOL", 0));
  return rule;
}

class NodePool {
 public:
  static std::size_t slice_bytes(const GatewaySizes& sizes) {
    return round_up(sizeof(Header) + sizes.pool * stride_of(sizes), page_bytes);
  }

  /// The slices are in the same order in every gateway, and were zeroed.
  NodePool(std::vector<SharedPool::Memory> slices, std::size_t own, const GatewaySizes& sizes)
      : slices_(std::move(slices)), own_(own), stride_(stride_of(sizes)) {
    for (int index = 0; index < sizes.pool; ++index) set_free(own, index);
    header(0).blocks += sizes.pool;
    header(0).spare += sizes.pool - sizes.links;
  }

  int blocks() const { return header(0).blocks.load(std::memory_order_relaxed); }
  int soon_free() const { return header(0).spare + header(0).on_their_way; }
  void set_on_their_way(int blocks) {
    const int change = blocks - std::exchange(on_their_way_, blocks);
    if (change != 0) header(0).on_their_way += change;
  }

  /// A link's first block is always there. Otherwise null if none is spare.
  Block* take(bool is_first) {
    if (!is_first && !claim_spare()) return nullptr;
    for (std::size_t slice = own_;; slice = (slice + 1) % slices_.size()) {
      auto& free = header(slice).free;
      for (std::size_t word = 0; word < free.size(); ++word) {
        for (std::uint64_t bits = free[word].load(); bits != 0;) {
          if (!free[word].compare_exchange_weak(bits, bits & (bits - 1))) continue;
          return &describe(slice, word * bits_per_word + std::countr_zero(bits));
        }
      }
    }
  }

  void give_back(Block& block, bool is_last) {
    auto& borrowed = static_cast<Borrowed&>(block);
    // The bit comes first, so that whoever claims the block finds one.
    set_free(borrowed.slice, borrowed.index);
    if (!is_last) ++header(0).spare;
    unused_.push_back(&borrowed);
  }

 private:
  static constexpr std::size_t bits_per_word = 64;

  struct Header {
    // For the whole node, in the first slice.
    alignas(128) std::atomic<int> spare;
    std::atomic<int> on_their_way;
    std::atomic<int> blocks;
    alignas(128) std::array<std::atomic<std::uint64_t>, 16> free;
  };

  struct Borrowed : Block {
    std::size_t slice = 0;
    std::size_t index = 0;
  };

  static std::size_t stride_of(const GatewaySizes& sizes) {
    return round_up(Block::records_offset + sizes.block_bytes + packing_slack_bytes, 64);
  }

  Header& header(std::size_t slice) const {
    return *reinterpret_cast<Header*>(slices_[slice].bytes.data());
  }

  void set_free(std::size_t slice, std::size_t index) {
    header(slice).free.at(index / bits_per_word) |= std::uint64_t{1} << index % bits_per_word;
  }

  bool claim_spare() {
    for (int spare = header(0).spare; spare > 0;) {
      if (header(0).spare.compare_exchange_weak(spare, spare - 1)) return true;
    }
    return false;
  }

  Block& describe(std::size_t slice, std::size_t index) {
    if (unused_.empty()) unused_.push_back(&descriptions_.emplace_back());
    Borrowed& block = *unused_.back();
    unused_.pop_back();
    block.slice = slice;
    block.index = index;
    block.memory = slices_[slice].bytes.subspan(sizeof(Header) + index * stride_, stride_);
    block.payload = block.memory.subspan(Block::records_offset, 0);
    return block;
  }

  std::vector<SharedPool::Memory> slices_;
  std::size_t own_;
  std::size_t stride_;
  int on_their_way_ = 0;
  std::deque<Borrowed> descriptions_;
  std::vector<Borrowed*> unused_;
};

}  // namespace relay
