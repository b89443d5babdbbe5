// What one file must hold whenever it is read. Times can't tell whether a file has changed: they
// move with a new owner or name, a writer can set some back, and a shared mapping may move none.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "reads/file_version.hpp"

namespace relay::reads {

struct PinnedContent {
  FileVersion version;
  std::uint64_t block_bytes = 0;
  /// One for each block, or none if they have yet to be taken.
  std::vector<std::uint64_t> digests;
};

/// A process reads whole blocks, so they are small. It also has the digests of all, so there are
/// not too many: up to a terabyte of input, those take 2 MiB.
std::uint64_t choose_block_bytes(std::uint64_t input_bytes);

std::uint64_t digest_of_block(std::span<const char> block);

}  // namespace relay::reads
