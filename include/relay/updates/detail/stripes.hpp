// Locks on pieces of a large table, under which several threads update it at once.
// See journal/330-threads-apply-side-by-side.md.
#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <mutex>

#include "relay/updates/detail/array_table.hpp"
#include "relay/updates/detail/hash_table.hpp"
#include "relay/updates/detail/holder.hpp"

namespace relay::detail {

/// Threads hold updates here between their turn and the table. No phase ends meanwhile.
struct StripeLocks final : Holder {
  static constexpr int bits = 4;
  static constexpr std::size_t stripe_count = std::size_t{1} << bits;

  const char* name() const override { return "the stripes of a ThreadHandle"; }
  Count count() const override { return {taken, applied}; }
  bool is_pending() const override { return false; }

  struct alignas(64) Stripe {
    std::mutex mutex;
  };
  std::array<Stripe, stripe_count> stripes;
  /// For adding a segment to a hash table. Take it after a stripe.
  std::mutex growth;
  /// The container's thread handles, and those of them that are at work on the table.
  std::atomic<int> handles = 0;
  std::atomic<int> users = 0;
  std::atomic<std::uint64_t> taken = 0;
  std::atomic<std::uint64_t> applied = 0;
};

/// How a kind of table falls into stripes.
template <typename Table>
struct Striping;

template <typename Value>
struct Striping<ArrayTable<Value>> {
  using Table = ArrayTable<Value>;

  /// A small table would only move from one core's cache to the next.
  static bool is_ready(const Table& table) { return table.memory_bytes() >= huge_page_bytes; }

  static auto stripes_in(const Table& /*table*/) {
    constexpr std::size_t run_values = 512;
    return [](std::uint64_t index) { return index / run_values % StripeLocks::stripe_count; };
  }

  [[gnu::always_inline]] static void make_room(Table& /*table*/, std::uint64_t /*index*/,
                                               const Whereabouts& /*whereabouts*/,
                                               StripeLocks& /*locks*/,
                                               std::unique_lock<std::mutex>& /*stripe*/) {}
};

/// A stripe has the segments, and the entries of the directory, whose prefixes end alike.
template <KeyType Key, typename Value>
struct Striping<HashTable<Key, Value>> {
  using Table = HashTable<Key, Value>;

  static_assert(Table::stripe_count == StripeLocks::stripe_count);

  /// Whether slots no longer move, and no segment lies in two stripes.
  static bool is_ready(const Table& table) {
    if (!table.is_large() || table.directory_.size() < StripeLocks::stripe_count) return false;
    for (std::size_t stripe = 0; stripe < StripeLocks::stripe_count; ++stripe) {
      if (table.segments_[table.directory_[stripe]].depth < StripeLocks::bits) return false;
    }
    return true;
  }

  static auto stripes_in(const Table& table) {
    return [prefix_of = table.prefixes()](const Key& key) {
      return prefix_of(key) % StripeLocks::stripe_count;
    };
  }

  /// After this, inserting the key changes only its own segment. `stripe` is the key's.
  [[gnu::always_inline]] static void make_room(Table& table, const Key& key,
                                               const Whereabouts& whereabouts, StripeLocks& locks,
                                               std::unique_lock<std::mutex>& stripe) {
    const auto* const slot = static_cast<const typename Table::Slot*>(whereabouts.address);
    if (is_same_key(slot->key, key)) return;
    while (is_full(table, whereabouts.hash)) split(table, whereabouts.hash, locks, stripe);
  }

 private:
  [[gnu::always_inline]] static bool is_full(const Table& table, std::uint64_t hash) {
    const auto& segment = table.segments_[table.segment_of(hash)];
    return segment.used >= segment.limit;
  }

  [[gnu::noinline]] static void split(Table& table, std::uint64_t hash, StripeLocks& locks,
                                      std::unique_lock<std::mutex>& stripe) {
    std::unique_lock growth{locks.growth};
    const std::size_t index = table.segment_of(hash);
    if (table.segments_.size() < table.segments_.capacity() &&
        (std::size_t{1} << table.segments_[index].depth) < table.directory_.size()) {
      return table.split(index, [&] { growth.unlock(); });
    }
    growth.unlock();

    // The directory or the list of segments has to move, and every stripe reads those.
    stripe.unlock();
    {
      std::array<std::unique_lock<std::mutex>, StripeLocks::stripe_count> all;
      for (std::size_t next = 0; next < all.size(); ++next) {
        all[next] = std::unique_lock{locks.stripes[next].mutex};
      }
      if (is_full(table, hash)) table.split(table.segment_of(hash));
    }
    stripe.lock();
  }
};

}  // namespace relay::detail
