// A set of ranks, as bits: the checker compares a few of them for every process of a job, and in a
// partition each holds half of the job.
#pragma once

#include <cstddef>
#include <cstdint>
#include <initializer_list>
#include <iterator>
#include <vector>

#include <optional>
#include <string>
#include <string_view>
#include "relay/base/rank.hpp"

namespace chaos {

using relay::Rank;

class Ranks {
 public:
  /// Visits the ranks in ascending order.
  class Iterator {
   public:
    using iterator_category = std::forward_iterator_tag;
    using value_type = Rank;
    using difference_type = std::ptrdiff_t;
    using reference = Rank;
    using pointer = void;

    Iterator() = default;
    Iterator(const Ranks& ranks, Rank from) : ranks_(&ranks), rank_(ranks.first_from(from)) {}

    Rank operator*() const { return rank_; }
    Iterator& operator++() { return *this = Iterator{*ranks_, rank_ + 1}; }
    Iterator operator++(int);
    bool operator==(const Iterator& other) const { return rank_ == other.rank_; }

   private:
    const Ranks* ranks_ = nullptr;
    Rank rank_ = none;
  };

  using value_type = Rank;
  using iterator = Iterator;
  using const_iterator = Iterator;

  Ranks() = default;
  Ranks(std::initializer_list<Rank> ranks) : Ranks(ranks.begin(), ranks.end()) {}
  template <std::input_iterator Input>
  Ranks(Input first, Input last) {
    for (; first != last; ++first) insert(*first);
  }

  Iterator begin() const { return {*this, 0}; }
  Iterator end() const { return {}; }
  bool empty() const { return words_.empty(); }
  std::size_t size() const;
  bool contains(Rank rank) const {
    const std::size_t word = static_cast<std::size_t>(rank) / word_bits;
    return word < words_.size() && (words_[word] & bit_of(rank)) != 0;
  }

  /// Throws std::out_of_range if the rank is negative.
  void insert(Rank rank);
  void erase(Rank rank);

  bool operator==(const Ranks&) const = default;
  friend Ranks operator|(Ranks some, const Ranks& others);
  friend Ranks operator-(Ranks some, const Ranks& others);

 private:
  using Word = std::uint64_t;
  static constexpr int word_bits = 64;
  static constexpr Rank none = -1;

  static Word bit_of(Rank rank) { return Word{1} << (rank % word_bits); }
  Rank first_from(Rank from) const;
  void trim();

  /// The last is never zero, so equal sets have equal words.
  std::vector<Word> words_;
};

inline Ranks operator&(const Ranks& some, const Ranks& others) {
  return some - (some - others);
}

using Nodes = Ranks;

/// "0,4-7", or "nobody".
std::string to_text(const Ranks& ranks);
/// One rank, or a range such as "4-7". Nothing if the text is neither.
std::optional<Ranks> parse_range(std::string_view text);

}  // namespace chaos
