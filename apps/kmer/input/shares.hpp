// Which process reads what. Every process works this out alone, and all get the same answer.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "input/input_file.hpp"
#include "relay/base/rank.hpp"

namespace kmer {

/// The part of a file between the seams that follow these two offsets.
struct Share {
  InputFile input;
  std::uint64_t begin = 0;
  std::uint64_t end = 0;
};

/// Plain files are cut into equal ranges of bytes, as if they were one. A gzipped file can only be
/// read from its start, so each goes whole to one process, the largest to rank 0.
std::vector<Share> shares_of(std::span<const InputFile> inputs, relay::Rank rank, int ranks);

/// The processes that have no gzipped file to inflate, and take blocks of text from `rank`.
std::vector<relay::Rank> assistants_of(std::span<const InputFile> inputs, relay::Rank rank,
                                       int ranks);

}  // namespace kmer
