#include "input/shares.hpp"

#include <algorithm>
#include <functional>

namespace kmer {
namespace {

/// The fair part of the ranks for so many of all bytes, rounded to the nearest.
std::uint64_t part_of(std::uint64_t ranks, std::uint64_t bytes, std::uint64_t all_bytes) {
  return (ranks * bytes + all_bytes / 2) / all_bytes;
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
    const bool is_worth_splitting = input.can_be_split() && input.bytes >= 2 * min_range_bytes &&
                                    part_of(ranks, input.bytes, all_bytes) >= 2;
    (is_worth_splitting ? split_files_ : whole_files_).push_back(input);
  }
  if (split_files_.empty()) return;
  splitters_ =
      static_cast<int>(part_of(ranks, total_bytes(split_files_, /*is_plain=*/false), all_bytes));
}

std::optional<Range> GzipPlan::range_of(int place) const {
  if (place < ranks_ - splitters_) return std::nullopt;
  const std::uint64_t all_bytes = total_bytes(split_files_, /*is_plain=*/false);
  std::uint64_t bytes = 0;
  for (const InputFile& input : split_files_) {
    const std::uint64_t first = part_of(splitters_, bytes, all_bytes);
    bytes += input.bytes;
    const std::uint64_t places = part_of(splitters_, bytes, all_bytes) - first;
    const std::uint64_t index = place - (ranks_ - splitters_) - first;
    if (index >= places) continue;
    const std::uint64_t count = std::min(places, input.bytes / min_range_bytes);
    if (index >= count) break;
    return Range{input, input.bytes * index / count, input.bytes * (index + 1) / count};
  }
  return std::nullopt;
}

}  // namespace kmer
