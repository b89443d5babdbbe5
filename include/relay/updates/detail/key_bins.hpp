// Where keys of one word wait until they fill a KeyBundle, and the rule for when they do. Only a
// long, fast stream is collected, so a lone update never waits here. It does no I/O.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "relay/updates/detail/key_bundle.hpp"
#include "relay/updates/detail/partition_map.hpp"

namespace relay::detail {

class KeyBins {
 public:
  using Clock = std::chrono::steady_clock;

  /// After one of these with few keys, all leave. It is long, since a process that shares its core
  /// stands still for tenths of a second.
  static constexpr std::chrono::seconds check_interval{1};

  enum class Stream : std::uint8_t { free, waits_for_room, has_ended };

  KeyBins(SharedPartitionMap map, Rank self) : self_(self) { begin_phase(std::move(map)); }

  /// A restore may have changed the map.
  void begin_phase(SharedPartitionMap map);
  std::uint64_t count() const { return count_; }
  std::size_t memory_bound_bytes() const;

  bool is_collecting() const { return is_collecting_; }
  bool may_hold_keys() const { return is_collecting_ || unswept_ > 0; }
  std::uint64_t keys_taken() const { return keys_taken_; }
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
    ++keys_taken_;
    return true;
  }

  // For a hash that try_add() has refused.
  bool has_one_owner(std::uint64_t hash) const { return sizes_[range_of(hash, count_)] != unused; }
  /// The bin that this fills is fetched into the cache, and is only coded when the next fills.
  /// It empties the last, so send full_bundle() too.
  void add_last(std::uint64_t hash);

  bool has_full_bin() const { return full_bin_.has_value(); }
  Rank owner_of_full_bin() const { return owners_[*full_bin_]; }
  KeyBundle full_bundle() const {
    return KeyBundle::encode(hashes_[*full_bin_].words, *full_bin_, count_);
  }

  bool needs_turn() const { return may_hold_keys() || singles_ >= count_ * KeyBundle::keys / 2; }
  /// Starts or stops collecting, and offers the keys that have waited too long to `send`, until
  /// that refuses one.
  void take_turn(Stream stream, Clock::time_point now,
                 const std::function<bool(Rank owner, std::uint64_t key)>& send);

 private:
  /// The size of a bin that has several owners.
  static constexpr std::uint8_t unused = 255;

  struct alignas(64) Hashes {
    KeyBundle::Words words;
  };

  void start(Clock::time_point now);
  bool has_slowed(Stream stream, Clock::time_point now);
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
  std::optional<std::size_t> full_bin_;
  std::uint64_t keys_taken_ = 0;
  std::uint64_t keys_by_last_check_ = 0;
  bool has_waited_ = false;
  Clock::time_point next_check_;
};

}  // namespace relay::detail
