// What this process has read of one file. Times can't tell whether a file has changed: they move
// with a new owner or name, a writer can set some back, and a shared mapping may move none.
#pragma once

#include <cstdint>
#include <map>
#include <utility>

#include "system/file_version.hpp"

namespace kmer {

struct ReadLog {
  /// As it was before the first read.
  FileVersion version;
  /// A copy may be lost with all that have seen it, and then nobody can check what they have read.
  /// So a new time of modification counts as a change.
  bool is_of_a_copy = false;
  /// By the offset and the number of bytes that were asked for.
  std::map<std::pair<std::uint64_t, std::size_t>, std::uint64_t> digests;
};

}  // namespace kmer
