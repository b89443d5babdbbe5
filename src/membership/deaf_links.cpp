#include "membership/deaf_links.hpp"

#include <utility>

namespace relay {
namespace {

/// A process repeats itself each second, so a link that it has not spoken of since has mended.
constexpr Duration freshness = 3s;
/// Not only the one before, since each generation may fail by another link of the same node.
constexpr int generations_remembered = 4;
/// What passes for progress may be redone in each attempt, so it excuses only so many.
constexpr int most_failures_in_a_row = 3;

}  // namespace

std::vector<AgentId> DeafLinks::judge(int generation, Time now) {
  std::erase_if(silent_in_, [&](const auto& entry) {
    return generation - entry.second > generations_remembered;
  });
  std::vector<AgentId> silent;
  bool has_recurred = false;
  std::map<AgentId, int> earlier = std::exchange(failures_in_a_row_, {});
  for (const auto& [peer, time] : std::exchange(silent_at_, {})) {
    if (now - time > freshness) continue;
    const bool is_first = silent_in_.insert_or_assign(peer, generation).second;
    silent.push_back(peer);
    failures_in_a_row_[peer] = earlier[peer] + 1;
    has_recurred |= !is_first || failures_in_a_row_[peer] > most_failures_in_a_row;
  }
  return has_recurred ? silent : std::vector<AgentId>{};
}

bool DeafLinks::is_under_suspicion(int generation) const {
  return blamed_in_ && generation - *blamed_in_ <= generations_remembered;
}

}  // namespace relay
