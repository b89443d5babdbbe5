// Times and lists of ranks, as every part of relay-chaos uses them.
#pragma once

#include <chrono>
#include <limits>
#include <optional>
#include <string>
#include <string_view>

#include "ranks.hpp"

namespace chaos {

/// A moment is given in seconds since 1970, which is what `date +%s.%N` prints on any machine.
using Seconds = double;
inline constexpr Seconds never = std::numeric_limits<Seconds>::infinity();

inline Seconds now() {
  return std::chrono::duration<Seconds>{std::chrono::system_clock::now().time_since_epoch()}
      .count();
}

/// "0,4-7", or "nobody".
std::string to_text(const Ranks& ranks);
/// One rank, or a range such as "4-7". Nothing if the text is neither.
std::optional<Ranks> parse_range(std::string_view text);

/// Throws std::system_error from errno, saying what could not be done.
[[noreturn]] void throw_system_error(const std::string& action);

}  // namespace chaos
