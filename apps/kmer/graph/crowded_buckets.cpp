#include "graph/crowded_buckets.hpp"

#include <numeric>
#include <utility>

#include "crew/collectives.hpp"

namespace kmer {

/// K-mers that are not glued take more memory in all if they lie in long paths. So a bucket is
/// given up only if it is far larger than most, and its process may not have the room.
CrowdedBuckets::CrowdedBuckets(Team& team, std::span<const std::uint64_t> sizes,
                               std::uint64_t held_kmers, std::uint64_t entry_bytes) {
  constexpr std::uint64_t most_bytes_to_glue = 112;
  constexpr std::uint64_t most_bytes_to_compact = 64;
  constexpr std::uint64_t harmless_size = 1 << 14;
  const std::uint64_t mean_load = add_up(team, held_kmers) / team.size();
  const std::uint64_t usual_size = std::max(harmless_size, 8 * mean_load / sizes.size());
  const std::uint64_t room = team.room_bytes() + held_kmers * entry_bytes;

  std::vector<std::uint64_t> left{sizes.begin(), sizes.end()};
  for (std::uint64_t load = std::reduce(left.begin(), left.end());;) {
    const auto largest = std::ranges::max_element(left);
    const bool is_too_large = *largest * most_bytes_to_glue + load * entry_bytes > room;
    const bool is_overloaded = load > mean_load && load * most_bytes_to_compact > room;
    if (*largest <= usual_size || !(is_too_large || is_overloaded)) break;
    names_.push_back(name_of(team.rank(), largest - left.begin()));
    load -= std::exchange(*largest, 0);
  }
  std::ranges::sort(names_);
  names_ = broadcast(team, gather_all(team, names_));
}

}  // namespace kmer
