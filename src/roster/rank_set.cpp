#include "roster/rank_set.hpp"

#include <algorithm>
#include <bit>
#include <limits>

namespace relay {

bool RankSet::includes(const RankSet& other) const {
  for (std::size_t word = other.first_word_; word < other.end_word(); ++word) {
    if ((other.word_at(word) & ~word_at(word)) != 0) return false;
  }
  return true;
}

int RankSet::count() const {
  int total = 0;
  for (const std::uint64_t word : words_) total += std::popcount(word);
  return total;
}

std::vector<Rank> RankSet::ranks() const {
  std::vector<Rank> ranks;
  for (std::size_t word = 0; word < words_.size(); ++word) {
    for (std::uint64_t bits = words_[word]; bits != 0; bits &= bits - 1) {
      ranks.push_back(static_cast<Rank>((first_word_ + word) * word_bits) + std::countr_zero(bits));
    }
  }
  return ranks;
}

bool RankSet::fits(int job_size) const {
  if (words_.empty()) return first_word_ == 0;
  const std::size_t end = end_word() * word_bits - std::countl_zero(words_.back());
  return words_.front() != 0 && words_.back() != 0 && end <= static_cast<std::size_t>(job_size);
}

bool RankSet::insert(Rank rank) {
  if (contains(rank)) return false;
  widen(word_of(rank), word_of(rank) + 1);
  words_[word_of(rank) - first_word_] |= bit_of(rank);
  return true;
}

void RankSet::erase(Rank rank) {
  if (!contains(rank)) return;
  words_[word_of(rank) - first_word_] &= ~bit_of(rank);
  trim();
}

bool RankSet::merge(const RankSet& other) {
  if (includes(other)) return false;
  widen(other.first_word_, other.end_word());
  for (std::size_t word = other.first_word_; word < other.end_word(); ++word)
    words_[word - first_word_] |= other.word_at(word);
  return true;
}

void RankSet::widen(std::size_t first, std::size_t end) {
  first = std::min<std::size_t>(first, std::numeric_limits<decltype(first_word_)>::max());
  if (!words_.empty() && first < first_word_) words_.insert(words_.begin(), first_word_ - first, 0);
  if (words_.empty() || first < first_word_) first_word_ = static_cast<std::uint16_t>(first);
  if (end > end_word()) words_.resize(end - first_word_);
}

void RankSet::trim() {
  while (!words_.empty() && words_.back() == 0) words_.pop_back();
  const auto first = std::ranges::find_if(words_, [](std::uint64_t word) { return word != 0; });
  first_word_ =
      words_.empty() ? 0 : static_cast<std::uint16_t>(first_word_ + (first - words_.begin()));
  words_.erase(words_.begin(), first);
}

RankSet operator|(RankSet one, const RankSet& other) {
  one.merge(other);
  return one;
}

RankSet operator-(RankSet one, const RankSet& other) {
  for (std::size_t word = 0; word < one.words_.size(); ++word)
    one.words_[word] &= ~other.word_at(one.first_word_ + word);
  one.trim();
  return one;
}

}  // namespace relay
