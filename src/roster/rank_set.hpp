// A set of ranks, one bit each from its lowest to its highest. So the ranks of one node take a few
// bytes, however large the job is.
#pragma once

#include <cstdint>
#include <tuple>
#include <vector>

#include "relay/base/rank.hpp"

namespace relay {

class RankSet {
 public:
  bool contains(Rank rank) const { return (word_at(word_of(rank)) & bit_of(rank)) != 0; }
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
  static auto fields(auto& self) { return std::tie(self.first_word_, self.words_); }

 private:
  static constexpr std::size_t word_bits = 64;
  static std::size_t word_of(Rank rank) { return static_cast<std::size_t>(rank) / word_bits; }
  static std::uint64_t bit_of(Rank rank) {
    return std::uint64_t{1} << (static_cast<std::size_t>(rank) % word_bits);
  }
  std::size_t end_word() const { return first_word_ + words_.size(); }
  std::uint64_t word_at(std::size_t word) const {
    return word >= first_word_ && word < end_word() ? words_[word - first_word_] : 0;
  }
  /// So that those words are stored.
  void widen(std::size_t first, std::size_t end);
  void trim();

  /// How many words come before those that are stored. None, in an empty set.
  std::uint16_t first_word_ = 0;
  /// Neither the first nor the last is zero, so that equal sets compare equal.
  std::vector<std::uint64_t> words_;
};

RankSet operator|(RankSet one, const RankSet& other);

/// The same for a generation's agents, by their numbers in its Electorate.
using AgentSet = RankSet;

}  // namespace relay
