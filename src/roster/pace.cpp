#include "roster/pace.hpp"

#include <algorithm>
#include <functional>
#include <set>

namespace relay {

void Pace::add(const Pace& other) {
  processes += other.processes;
  elapsed_us += other.elapsed_us;
  busy_us += other.busy_us;
  processor_us += other.processor_us;
  delivered += other.delivered;
  age_us += other.age_us;
  delivered_ever += other.delivered_ever;
  pushed += other.pushed;
  carried_bytes += other.carried_bytes;
  pushed_ever += other.pushed_ever;
  paths.insert(paths.end(), other.paths.begin(), other.paths.end());
  std::ranges::stable_sort(paths, std::greater{}, &Path::busy_permille);
  std::set<AgentId> seen;
  std::erase_if(paths, [&](const Path& entry) {
    return seen.size() == most_paths || !seen.insert(entry.to).second;
  });
}

}  // namespace relay
