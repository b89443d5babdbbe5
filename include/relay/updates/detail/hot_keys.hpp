// The keys whose updates are being merged, each in a seat with its value so far. A key can be in
// only one seat, which follows from its hash, so a lookup is one comparison.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <limits>
#include <span>
#include <vector>

#include "relay/updates/detail/survey.hpp"

namespace relay::detail {

template <KeyType Key, Item Value>
class HotKeys {
 public:
  using Seat = KeyedValue<Key, Value>;
  using Finding = typename Survey<Key, Value>::Finding;

  HotKeys() { seats_.reserve(most_keys); }

  /// Seats the keys that came often, and calls let_go(key, value) for the others. Only if empty().
  /// Returns how many of the seated updates are more than chance would explain.
  std::uint32_t seat(std::span<Finding> findings, const auto& let_go) {
    const auto is_hot = [](const Finding& finding) { return finding.updates >= hot_updates; };
    std::span<Finding> hot{findings.begin(),
                           std::partition(findings.begin(), findings.end(), is_hot)};
    std::ranges::sort(hot, std::greater{}, &Finding::updates);
    hot = hot.first(std::min(hot.size(), most_keys));
    for (const Finding& cold : findings.subspan(hot.size())) let_go(cold.key, cold.value);
    if (hot.empty()) return 0;

    choose_multiplier(hot);
    numbers_.fill(0);
    // Where more keys repeat than can be seated, the coolest one shows what luck alone can do.
    const std::uint32_t chance_updates = hot.size() == most_keys ? hot.back().updates : hot_updates;
    std::uint32_t sure_updates = 0;
    for (const Finding& finding : hot) {
      std::uint8_t& number = numbers_[index_of(finding.key, multiplier_)];
      if (number != 0) {
        let_go(finding.key, finding.value);
      } else {
        seats_.push_back(finding);
        number = static_cast<std::uint8_t>(seats_.size());
        sure_updates += finding.updates - chance_updates;
      }
    }
    return sure_updates;
  }

  /// Null unless the key is seated. Not if empty().
  Seat* find(const Key& key) {
    // No predictor can foresee this branch, so it should at least be settled early.
    const std::size_t number = numbers_[index_of(key, multiplier_)];
    if (number == 0) return nullptr;
    Seat& seat = seats_[number - 1];
    if (!is_same_key(seat.key, key)) [[unlikely]] {
      return nullptr;
    }
    return &seat;
  }

  std::span<const Seat> seats() const { return seats_; }
  bool empty() const { return seats_.empty(); }
  void clear() { seats_.clear(); }

  std::size_t memory_bytes() const { return seats_.capacity() * sizeof(Seat); }

 private:
  /// A key is hot if a survey meets it this often.
  static constexpr std::uint32_t hot_updates = 3;
  static constexpr std::size_t most_keys = std::numeric_limits<std::uint8_t>::max();
  static constexpr int index_bits = 12;
  static constexpr std::size_t index_count = std::size_t{1} << index_bits;

  static std::size_t index_of(const Key& key, std::uint64_t multiplier) {
    return fold_key(key, multiplier) >> (64 - index_bits);
  }

  /// How many of the surveyed updates belong to keys that a hotter one would keep from a seat.
  static std::uint32_t updates_left_out(std::span<const Finding> hot, std::uint64_t multiplier) {
    std::array<bool, index_count> is_taken{};
    std::uint32_t updates = 0;
    for (const Finding& finding : hot) {
      bool& taken = is_taken[index_of(finding.key, multiplier)];
      if (taken) updates += finding.updates;
      taken = true;
    }
    return updates;
  }

  /// With 64 keys, more than every second multiplier leaves none out.
  void choose_multiplier(std::span<const Finding> hot) {
    constexpr int attempts = 16;
    std::uint64_t candidate = multiplier_;
    std::uint32_t fewest = std::numeric_limits<std::uint32_t>::max();
    for (int attempt = 1; attempt <= attempts && fewest > 0; ++attempt) {
      if (const std::uint32_t left_out = updates_left_out(hot, candidate); left_out < fewest) {
        fewest = left_out;
        multiplier_ = candidate;
      }
      candidate = hash_key(candidate + attempt) | 1;
    }
  }

  std::vector<Seat> seats_;
  std::uint64_t multiplier_ = 0x9e3779b97f4a7c15;
  /// Of seats, counted from one, by hash. A byte each, since every update reads one at random.
  std::array<std::uint8_t, index_count> numbers_{};
};

}  // namespace relay::detail
