// Reads the lines that processes write for RELAY_STATS. Other text may come first on a line.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "stats/record.hpp"

namespace relay::tool {

/// Empty unless the line has a record or a piece of one, which may be damaged after the name.
std::string_view run_of(std::string_view line);

class RecordReader {
 public:
  /// Nothing while the record lacks pieces. Throws Error if it is damaged.
  std::optional<insight::Record> read(std::string_view line);

 private:
  std::map<std::uint64_t, std::map<std::uint64_t, std::string>> pieces_by_checksum_;
};

}  // namespace relay::tool
