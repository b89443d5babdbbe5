// Keeps a hot k-mer, such as poly-G or an adapter, from piling up on the process that owns it.
// The sender remembers its recent super-k-mers, and sends their repeats as a few weighted items.
#pragma once

#include <cstdint>
#include <utility>
#include <vector>

#include "count/super_kmer.hpp"

namespace kmer {

/// `Send` is called with a rank and an item.
template <KmerWord Word, typename Send>
class RepeatFilter {
 public:
  using Item = SuperKmer<Word>;

  explicit RepeatFilter(Send send) : send_(std::move(send)) {}

  void add(int rank, const Item& item) {
    Slot& slot = slots_[hash_of(item) >> (64 - slot_bits)];
    if (slot.item == item) [[unlikely]] {
      if (++slot.repeats == most_repeats) send_repeats(slot);
      return;
    }
    if (slot.repeats > 0) [[unlikely]] {
      send_repeats(slot);
    }
    slot.item = item;
    slot.rank = rank;
    send_(rank, item);
  }

  /// Call it before the epoch ends.
  void flush() {
    for (Slot& slot : slots_) send_repeats(slot);
  }

 private:
  /// Few enough for the first-level cache.
  static constexpr int slot_bits = 9;
  static constexpr std::uint32_t most_repeats = 1U << 2 * Item::max_scale;

  struct Slot {
    Item item;
    int rank = 0;
    std::uint32_t repeats = 0;
  };

  [[gnu::noinline]] void send_repeats(Slot& slot) {
    slot.item.for_copies(std::exchange(slot.repeats, 0),
                         [&](const Item& scaled) { send_(slot.rank, scaled); });
  }

  Send send_;
  std::vector<Slot> slots_ = std::vector<Slot>(1 << slot_bits);
};

}  // namespace kmer
