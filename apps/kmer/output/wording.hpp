// Numbers as people like to read them.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace kmer {

/// "1,234,567"
inline std::string with_commas(std::uint64_t number) {
  std::string digits = std::to_string(number);
  for (auto at = std::ssize(digits) - 3; at > 0; at -= 3) digits.insert(at, ",");
  return digits;
}

/// "1 tip", "1,200 tips"
inline std::string counted(std::uint64_t number, std::string_view noun) {
  const char* const plural = noun.ends_with('s') ? "es" : "s";
  return with_commas(number) + " " + std::string{noun} + (number == 1 ? "" : plural);
}

}  // namespace kmer
