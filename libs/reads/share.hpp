// The parts into which a file is cut, so that many processes can read it.
#pragma once

#include <cstdint>
#include <optional>

#include "reads/input_file.hpp"

namespace relay::reads {

/// The text between the seams that follow two entries. By default, a whole file.
struct Share {
  InputFile input;
  Entry begin;
  std::optional<Entry> end;
  /// From `begin` to `end`.
  std::uint64_t text_bytes = 0;

  bool is_whole_file() const { return begin.bit == 0 && !end; }
  std::uint64_t file_bytes() const { return (end ? end->byte() : input.bytes) - begin.byte(); }
};

/// Bytes of gzip or BAM, in which entries have yet to be found.
struct Range {
  InputFile input;
  std::uint64_t begin = 0;
  std::uint64_t end = 0;
};

/// A range must hold several blocks.
inline constexpr std::uint64_t min_range_bytes = 256 * 1024;

}  // namespace relay::reads
