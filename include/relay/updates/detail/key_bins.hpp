// Where keys of one word wait until they fill a KeyBundle, and the rule for when they do. Only a
// long, fast stream is collected, so a lone update never waits here. It does no I/O.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <vector>

#include "relay/updates/detail/key_bundle.hpp"
#include "relay/updates/detail/partition_map.hpp"

namespace relay::detail {

class KeyBins {
 public:
  using Clock = std::chrono::steady_clock;

  /// A key waits for two of these at most. It is long, since a process that shares its core or
  /// waits for room stands still for tenths of a second.
  static constexpr std::chrono::seconds sweep_interval{1};
  static constexpr Rank several_owners = -1;

  KeyBins(SharedPartitionMap map, Rank self) : self_(self) { begin_phase(std::move(map)); }

  /// A restore may have changed the map.
  void begin_phase(SharedPartitionMap map);
  std::uint64_t count() const { return count_; }
  std::size_t memory_bound_bytes() const;

  bool is_collecting() const { return is_collecting_; }
  bool may_hold_keys() const { return is_collecting_ || unswept_ > 0; }
  /// A key went alone, since none are being collected.
  void note_single() { ++singles_; }

  /// Only while collecting. False if it would fill its bin, or that has several owners.
  [[gnu::always_inline]] bool try_add(std::uint64_t hash) {
    const std::uint64_t bin = range_of(hash, count_);
    const std::size_t size = sizes_[bin];
    if (size >= KeyBundle::keys - 1) [[unlikely]] {
      return false;
    }
    hashes_[bin].words[size] = hash;
    sizes_[bin] = static_cast<std::uint8_t>(size + 1);
    return true;
  }

  // For a hash that try_add() has refused.
  Rank owner_for(std::uint64_t hash) const { return owners_[range_of(hash, count_)]; }
  KeyBundle complete_with(std::uint64_t hash);
  void note_sent(std::uint64_t hash);

  bool needs_turn() const { return may_hold_keys() || singles_ >= count_ * KeyBundle::keys / 2; }
  /// Starts or stops collecting, and offers the keys that have waited too long to `send`, until
  /// that refuses one.
  void take_turn(bool is_ending, Clock::time_point now,
                 const std::function<bool(Rank owner, std::uint64_t key)>& send);

 private:
  struct alignas(64) Hashes {
    KeyBundle::Words words;
  };

  void start(Clock::time_point now);
  void find_owners();

  std::uint64_t self_;
  SharedPartitionMap map_;
  /// The homes times a power of two, so that no bin spans two homes.
  std::uint64_t count_ = 0;
  /// All four by bin, and empty until they are needed.
  std::vector<std::uint8_t> sizes_;
  std::vector<Hashes> hashes_;
  std::vector<Rank> owners_;
  /// Since the last sweep.
  std::vector<bool> was_sent_;
  bool is_collecting_ = false;
  std::uint64_t singles_ = 0;
  std::uint64_t bundles_since_sweep_ = 0;
  /// The sweep that is under way has yet to visit this many bins.
  std::size_t unswept_ = 0;
  Clock::time_point next_sweep_;
};

}  // namespace relay::detail
