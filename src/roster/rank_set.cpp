#include "roster/rank_set.hpp"

#include <algorithm>
#include <bit>

namespace relay {

bool RankSet::includes(const RankSet& other) const {
  if (other.words_.size() > words_.size()) return false;
  for (std::size_t word = 0; word < other.words_.size(); ++word) {
    if ((other.words_[word] & ~words_[word]) != 0) return false;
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
      ranks.push_back(static_cast<Rank>(word * word_bits) + std::countr_zero(bits));
    }
  }
  return ranks;
}

bool RankSet::fits(int job_size) const {
  if (words_.empty()) return true;
  const std::size_t end = words_.size() * word_bits - std::countl_zero(words_.back());
  return words_.back() != 0 && end <= static_cast<std::size_t>(job_size);
}

bool RankSet::insert(Rank rank) {
  if (contains(rank)) return false;
  if (word_of(rank) >= words_.size()) words_.resize(word_of(rank) + 1);
  words_[word_of(rank)] |= bit_of(rank);
  return true;
}

void RankSet::erase(Rank rank) {
  if (!contains(rank)) return;
  words_[word_of(rank)] &= ~bit_of(rank);
  while (!words_.empty() && words_.back() == 0) words_.pop_back();
}

bool RankSet::merge(const RankSet& other) {
  if (includes(other)) return false;
  if (other.words_.size() > words_.size()) words_.resize(other.words_.size());
  for (std::size_t word = 0; word < other.words_.size(); ++word) words_[word] |= other.words_[word];
  return true;
}

RankSet operator|(RankSet one, const RankSet& other) {
  one.merge(other);
  return one;
}

RankSet operator-(RankSet one, const RankSet& other) {
  for (std::size_t word = 0; word < std::min(one.words_.size(), other.words_.size()); ++word) {
    one.words_[word] &= ~other.words_[word];
  }
  while (!one.words_.empty() && one.words_.back() == 0) one.words_.pop_back();
  return one;
}

}  // namespace relay
