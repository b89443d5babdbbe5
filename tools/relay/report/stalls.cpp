#include "report/stalls.hpp"

#include <algorithm>
#include <set>

namespace relay::tool {
namespace {

constexpr double shortest_stall_s = 0.25;
/// Of the deliveries in the best slice, and of the time in epochs that was spent working.
constexpr double trickle = 0.02;

Stall explain_stall(const Stats& stats, double start_s, double end_s) {
  std::set<int> absent;
  for (const Stats::Absence& absence : stats.absences) {
    const double overlap_s =
        std::min(end_s, absence.at_s + absence.seconds) - std::max(start_s, absence.at_s);
    if (2 * overlap_s >= end_s - start_s) absent.insert(absence.rank);
  }
  const bool has_failure = std::ranges::any_of(stats.failures, [&](const Stats::Failure& failure) {
    return failure.at_s >= start_s && failure.at_s <= end_s + stats.slice_s;
  });
  return {start_s, end_s - start_s, {absent.begin(), absent.end()}, has_failure};
}

}  // namespace

std::vector<Stall> find_stalls(const Stats& stats) {
  double best = 0;
  for (const Activity& slice : stats.timeline) best = std::max(best, slice.delivered);
  const auto is_stalled = [&](const Activity& slice) {
    // A run of empty epochs delivers nothing, but it works.
    return slice.delivered <= trickle * best && slice.working_s < trickle * slice.in_epochs_s();
  };

  std::vector<Stall> stalls;
  std::size_t start = 0;
  for (std::size_t end = 0; end <= stats.timeline.size(); ++end) {
    if (end < stats.timeline.size() && is_stalled(stats.timeline[end])) continue;
    if (end - start > 1 && stats.time_of(end - start) >= shortest_stall_s) {
      stalls.push_back(explain_stall(stats, stats.time_of(start), stats.time_of(end)));
    }
    start = end + 1;
  }
  return stalls;
}

}  // namespace relay::tool
