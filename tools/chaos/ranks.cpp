#include "ranks.hpp"

#include <algorithm>
#include <bit>
#include <stdexcept>
#include <string>

namespace chaos {

Ranks::Iterator Ranks::Iterator::operator++(int) {
  const Iterator before = *this;
  ++*this;
  return before;
}

std::size_t Ranks::size() const {
  std::size_t count = 0;
  for (const Word word : words_) count += std::popcount(word);
  return count;
}

void Ranks::insert(Rank rank) {
  if (rank < 0) throw std::out_of_range(std::to_string(rank) + " is not a rank");
  const std::size_t word = rank / word_bits;
  if (word >= words_.size()) words_.resize(word + 1);
  words_[word] |= bit_of(rank);
}

void Ranks::erase(Rank rank) {
  if (!contains(rank)) return;
  words_[rank / word_bits] &= ~bit_of(rank);
  trim();
}

Ranks operator|(Ranks some, const Ranks& others) {
  some.words_.resize(std::max(some.words_.size(), others.words_.size()));
  for (std::size_t word = 0; word < others.words_.size(); ++word) {
    some.words_[word] |= others.words_[word];
  }
  return some;
}

Ranks operator-(Ranks some, const Ranks& others) {
  const std::size_t shared = std::min(some.words_.size(), others.words_.size());
  for (std::size_t word = 0; word < shared; ++word) some.words_[word] &= ~others.words_[word];
  some.trim();
  return some;
}

Rank Ranks::first_from(Rank from) const {
  Word wanted = ~(bit_of(from) - 1);
  for (int word = from / word_bits; word < std::ssize(words_); ++word) {
    const Word found = words_[word] & wanted;
    if (found != 0) return word * word_bits + std::countr_zero(found);
    wanted = ~Word{0};
  }
  return none;
}

void Ranks::trim() {
  while (!words_.empty() && words_.back() == 0) words_.pop_back();
}

}  // namespace chaos
