#include "input/shares.hpp"

#include <algorithm>
#include <functional>
#include <iterator>

namespace kmer {
namespace {

void add_plain_shares(std::span<const InputFile> inputs, relay::Rank rank, int ranks,
                      std::vector<Share>& shares) {
  std::uint64_t total_bytes = 0;
  for (const InputFile& input : inputs) total_bytes += input.is_gzipped ? 0 : input.bytes;
  const std::uint64_t own_begin = total_bytes * rank / ranks;
  const std::uint64_t own_end = total_bytes * (rank + 1) / ranks;

  std::uint64_t file_begin = 0;
  for (const InputFile& input : inputs) {
    if (input.is_gzipped) continue;
    const std::uint64_t begin = std::max(own_begin, file_begin);
    const std::uint64_t end = std::min(own_end, file_begin + input.bytes);
    if (begin < end) shares.push_back({input, begin - file_begin, end - file_begin});
    file_begin += input.bytes;
  }
}

void add_gzipped_shares(std::span<const InputFile> inputs, relay::Rank rank, int ranks,
                        std::vector<Share>& shares) {
  std::vector<InputFile> gzipped;
  std::ranges::copy_if(inputs, std::back_inserter(gzipped), &InputFile::is_gzipped);
  std::ranges::stable_sort(gzipped, std::greater{}, &InputFile::bytes);

  std::vector<std::uint64_t> loads(ranks);
  for (const InputFile& input : gzipped) {
    const auto lightest = std::ranges::min_element(loads);
    *lightest += input.bytes;
    if (lightest - loads.begin() == rank) shares.push_back({input, 0, input.bytes});
  }
}

}  // namespace

std::vector<Share> shares_of(std::span<const InputFile> inputs, relay::Rank rank, int ranks) {
  std::vector<Share> shares;
  add_plain_shares(inputs, rank, ranks, shares);
  add_gzipped_shares(inputs, rank, ranks, shares);
  return shares;
}

std::vector<relay::Rank> assistants_of(std::span<const InputFile> inputs, relay::Rank rank,
                                       int ranks) {
  const auto inflaters = static_cast<int>(std::ranges::count_if(inputs, &InputFile::is_gzipped));
  std::vector<relay::Rank> assistants;
  if (rank >= inflaters) return assistants;
  for (relay::Rank other = rank + inflaters; other < ranks; other += inflaters) {
    assistants.push_back(other);
  }
  return assistants;
}

}  // namespace kmer
