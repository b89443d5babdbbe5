// The unit in which reads leave the parser: a few thousand letters, with a newline between reads.
//
// A block stands alone. Its k-mers are all runs of k bases in it, and a read that does not fit
// continues in the next block with its last k - 1 letters repeated.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace kmer {

struct TextBlock {
  static constexpr std::size_t capacity = 4032;

  std::uint32_t size = 0;
  std::array<char, capacity> letters{};

  std::string_view text() const { return {letters.data(), size}; }
};

}  // namespace kmer
