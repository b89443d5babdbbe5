#include "input/shares.hpp"

#include <algorithm>
#include <functional>

namespace kmer {
namespace {

/// A range must hold several blocks.
constexpr std::uint64_t min_range_bytes = 256 * 1024;
constexpr std::uint64_t min_ranges = 4;

/// The file's fair part of the ranks, among files of `all_bytes`.
std::uint64_t range_count(const InputFile& input, std::uint64_t all_bytes, int ranks) {
  return std::min(input.bytes * ranks / all_bytes, input.bytes / min_range_bytes);
}

}  // namespace

std::uint64_t total_bytes(std::span<const InputFile> inputs, bool is_plain) {
  std::uint64_t bytes = 0;
  for (const InputFile& input : inputs) bytes += input.is_plain() == is_plain ? input.bytes : 0;
  return bytes;
}

std::vector<Share> plain_shares(std::span<const InputFile> inputs, int slice, int slices) {
  const std::uint64_t all_bytes = total_bytes(inputs, /*is_plain=*/true);
  const std::uint64_t own_begin = all_bytes * slice / slices;
  const std::uint64_t own_end = all_bytes * (slice + 1) / slices;

  std::vector<Share> shares;
  std::uint64_t file_begin = 0;
  for (const InputFile& input : inputs) {
    if (!input.is_plain()) continue;
    const std::uint64_t file_end = file_begin + input.bytes;
    const std::uint64_t begin = std::max(own_begin, file_begin);
    const std::uint64_t end = std::min(own_end, file_end);
    if (begin < end) {
      shares.push_back(
          {.input = input, .begin = {8 * (begin - file_begin)}, .text_bytes = end - begin});
      if (end < file_end) shares.back().end = {8 * (end - file_begin)};
    }
    file_begin = file_end;
  }
  return shares;
}

std::vector<Share> whole_shares(std::span<const InputFile> inputs, int place, int ranks) {
  std::vector<InputFile> largest_first{inputs.begin(), inputs.end()};
  std::ranges::stable_sort(largest_first, std::greater{}, &InputFile::bytes);

  std::vector<Share> shares;
  std::vector<std::uint64_t> loads(ranks);
  for (const InputFile& input : largest_first) {
    const auto lightest = std::ranges::min_element(loads);
    *lightest += input.bytes;
    if (lightest - loads.begin() == place) shares.push_back({input});
  }
  return shares;
}

GzipPlan::GzipPlan(std::span<const InputFile> inputs, int ranks) : ranks_(ranks) {
  const std::uint64_t all_bytes = total_bytes(inputs, /*is_plain=*/false);
  for (const InputFile& input : inputs) {
    if (input.is_plain()) continue;
    const bool is_worth_splitting =
        input.packing == Packing::gzip && range_count(input, all_bytes, ranks) >= min_ranges;
    (is_worth_splitting ? split_files_ : whole_files_).push_back(input);
  }
}

std::optional<Range> GzipPlan::range_of(int place) const {
  const std::uint64_t all_bytes = total_bytes(split_files_, /*is_plain=*/false);
  std::uint64_t index = place;
  for (const InputFile& input : split_files_) {
    const std::uint64_t count = range_count(input, all_bytes, ranks_);
    if (index < count) {
      return Range{input, input.bytes * index / count, input.bytes * (index + 1) / count};
    }
    index -= count;
  }
  return std::nullopt;
}

}  // namespace kmer
