// The one way in which flags and environment variables are read as numbers. They are decimal,
// whatever zeros lead them, and the whole text must be the number.
#pragma once

#include <charconv>
#include <cstddef>
#include <optional>
#include <string_view>

namespace relay::os {

/// Nothing if the text is not a number of that type, or does not fit it.
template <typename Number>
std::optional<Number> parse_number(std::string_view text) {
  const char* const end = text.data() + text.size();
  Number number{};
  const auto [stop, error] = std::from_chars(text.data(), end, number);
  if (error != std::errc{} || stop != end) return std::nullopt;
  return number;
}

/// A whole number, which K, M or G may follow, for powers of 1,024.
std::optional<std::size_t> parse_bytes(std::string_view text);

/// What parse_bytes() takes, for an error message.
inline constexpr const char* bytes_expected = "a number of bytes, such as 8388608 or 8M";

}  // namespace relay::os
