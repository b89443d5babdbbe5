#include "basics.hpp"

#include <fmt/format.h>

#include <cerrno>
#include <charconv>
#include <system_error>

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
  const auto last = dash == text.npos ? first : parse_rank(text.substr(dash + 1));
  if (!first || !last || *first > *last) return std::nullopt;
  Ranks ranks;
  for (Rank rank = *first; rank <= *last; ++rank) ranks.insert(rank);
  return ranks;
}

void throw_system_error(const std::string& action) {
  throw std::system_error{errno, std::generic_category(), "could not " + action};
}

}  // namespace chaos
