#include "route/groups.hpp"

#include <algorithm>
#include <utility>

namespace relay {

GroupsSummary summarize(const Lineup& lineup, const Borders& borders) {
  GroupsSummary summary{.count = static_cast<int>(borders.size()) - 1, .min_width = lineup.size()};
  for (int group = 0; group < summary.count; ++group) {
    const Stretch places{borders[group], borders[group + 1]};
    summary.min_width = std::min(summary.min_width, places.width());
    summary.max_width = std::max(summary.max_width, places.width());
    if (!lineup.is_one_node(places)) {
      ++summary.mixed_groups;
      summary.ranks_in_mixed_groups += places.width();
    }
  }
  return summary;
}

Groups::Groups(std::shared_ptr<const Lineup> lineup, Borders borders)
    : lineup_(std::move(lineup)),
      borders_(std::move(borders)),
      summary_(summarize(*lineup_, borders_)) {
  group_at_.reserve(job_size());
  for (int group = 0; group < count(); ++group) {
    group_at_.insert(group_at_.end(), width_of(group), group);
  }
}

}  // namespace relay
