#include "membership/search.hpp"

#include <algorithm>
#include <bit>

namespace relay {
namespace {

/// The search starts with this many ranks, and then doubles at every step.
constexpr std::size_t first_reach = 4;
/// After this many steps, those this near to a rank that is still missing join the search for it.
constexpr std::int64_t steps_before_helping = 4;
constexpr int nearest_helpers = 64;

/// A process that is paused after it has answered looks after nobody, so others take up the next
/// ranks that are missing. Of those further off only a few do, or a slow rank would be swamped.
void help_to_seek(const RankSet& accounted_for, int job_size, Rank self,
                  std::vector<Rank>& sought) {
  if (accounted_for.count() == job_size) return;
  const auto rank_at = [&](int offset) { return (self + offset) % job_size; };
  int distance = 1;
  while (accounted_for.contains(rank_at(distance))) ++distance;
  if (distance > nearest_helpers && !std::has_single_bit(static_cast<unsigned>(distance))) return;

  const int end = std::min(distance + static_cast<int>(first_reach), job_size);
  for (int offset = distance; offset < end; ++offset) {
    const Rank rank = rank_at(offset);
    if (!accounted_for.contains(rank) && std::ranges::count(sought, rank) == 0)
      sought.push_back(rank);
  }
}

}  // namespace

std::vector<Rank> search_for_the_missing(const RollCall& roll_call, const RankSet& skipped,
                                         int job_size, Rank self, std::int64_t steps) {
  const std::size_t reach = first_reach << std::clamp<std::int64_t>(steps, 0, 20);
  std::vector<Rank> sought;
  for (int offset = 1; offset < job_size && sought.size() < reach; ++offset) {
    const Rank rank = (self + offset) % job_size;
    if (skipped.contains(rank)) continue;
    if (roll_call.answered.contains(rank)) break;
    sought.push_back(rank);
  }
  if (steps >= steps_before_helping) {
    help_to_seek(roll_call.present | skipped, job_size, self, sought);
  }
  return sought;
}

}  // namespace relay
