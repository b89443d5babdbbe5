// Which process reads what. Every process works this out alone, and all get the same answer.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "libraries.hpp"
#include "reads/share.hpp"
#include "relay/base/rank.hpp"

namespace kmer {

/// Inputs, and the processes that read them together. This process is one of those.
struct Pool {
  std::vector<InputFile> inputs;
  std::vector<relay::Rank> ranks;
  int own_place = 0;

  int size() const { return static_cast<int>(ranks.size()); }
};

std::uint64_t total_bytes(std::span<const InputFile> inputs, bool is_plain);

/// Plain files are cut into equal slices, as if they were one.
std::vector<Share> plain_shares(std::span<const InputFile> inputs, int slice, int slices);

/// Each file goes whole to one process, the largest to the first.
std::vector<Share> whole_shares(std::span<const InputFile> inputs, int place, int ranks);

/// A split file is inflated two or three times, so splitting pays only for a file that would
/// otherwise keep one process busy for far longer than the rest.
class GzipPlan {
 public:
  GzipPlan(std::span<const InputFile> inputs, int ranks);

  /// These include all that are packed in another way.
  const std::vector<InputFile>& whole_files() const { return whole_files_; }
  const std::vector<InputFile>& split_files() const { return split_files_; }
  /// The ranges of one file go to consecutive places in the pool, and none gets two.
  std::optional<Range> range_of(int place) const;

 private:
  int ranks_;
  /// So many of the last places get ranges.
  int splitters_ = 0;
  std::vector<InputFile> whole_files_;
  std::vector<InputFile> split_files_;
};

}  // namespace kmer
