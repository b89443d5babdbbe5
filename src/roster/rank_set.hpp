// A set of ranks, one bit each.
#pragma once

#include <cstdint>
#include <tuple>
#include <vector>

#include "relay/base/rank.hpp"

namespace relay {

class RankSet {
 public:
  bool contains(Rank rank) const {
    return word_of(rank) < words_.size() && (words_[word_of(rank)] & bit_of(rank)) != 0;
  }
  bool includes(const RankSet& other) const;
  bool empty() const { return words_.empty(); }
  int count() const;
  /// In ascending order.
  std::vector<Rank> ranks() const;
  /// Whether a set that was received holds only ranks of a job of this size.
  bool fits(int job_size) const;

  // Both return whether the set grew.
  bool insert(Rank rank);
  bool merge(const RankSet& other);
  void erase(Rank rank);

  friend RankSet operator-(RankSet one, const RankSet& other);
  bool operator==(const RankSet&) const = default;
  static auto fields(auto& self) { return std::tie(self.words_); }

 private:
  static constexpr std::size_t word_bits = 64;
  static std::size_t word_of(Rank rank) { return static_cast<std::size_t>(rank) / word_bits; }
  static std::uint64_t bit_of(Rank rank) {
    return std::uint64_t{1} << (static_cast<std::size_t>(rank) % word_bits);
  }

  /// The last is never zero, so that equal sets compare equal.
  std::vector<std::uint64_t> words_;
};

RankSet operator|(RankSet one, const RankSet& other);

/// The same for a generation's agents, by their numbers in its Electorate.
using AgentSet = RankSet;

}  // namespace relay
