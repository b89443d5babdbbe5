#include "ranks.hpp"

#include <fmt/format.h>
#include <algorithm>
#include <bit>
#include <charconv>
#include <stdexcept>
#include <string>

namespace chaos {
namespace {

std::optional<Rank> parse_rank(std::string_view text) {
  constexpr Rank highest = 1 << 20;
  Rank rank = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), rank);
  const bool is_number = error == std::errc{} && end == text.data() + text.size();
  if (!is_number || rank < 0 || rank > highest) return std::nullopt;
  return rank;
}

}  // namespace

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

std::string to_text(const Ranks& ranks) {
  std::string text;
  for (const Rank rank : ranks) {
    if (!ranks.contains(rank - 1)) {
      text += fmt::format("{}{}", text.empty() ? "" : ",", rank);
    } else if (!ranks.contains(rank + 1)) {
      text += fmt::format("-{}", rank);
    }
  }
  return text.empty() ? "nobody" : text;
}

std::optional<Ranks> parse_range(std::string_view text) {
  const std::size_t dash = text.find('-');
  const auto first = parse_rank(text.substr(0, dash));
  const auto last = dash == std::string_view::npos ? first : parse_rank(text.substr(dash + 1));
  if (!first || !last || *first > *last) return std::nullopt;
  Ranks ranks;
  for (Rank rank = *first; rank <= *last; ++rank) ranks.insert(rank);
  return ranks;
}

}  // namespace chaos
