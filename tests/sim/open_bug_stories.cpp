// Stories that break a rule, each for a bug that is still open. tests/known_bugs runs them.
#include "stories.hpp"
#include "story_parts.hpp"

namespace relay::sim {
namespace {

using Kind = Fault::Kind;

/// Bug 211. A path dies while both its ends are paused, and its only third dies before either has
/// woken to ask it. The ends count the whole time against each other.
Scenario third_dies_before_paused_ends_ask(std::uint64_t seed) {
  Random random{seed + 1};
  Scenario scenario = job_on({0, 1, 2}, seed);
  Fault cut = cut_between({1, -1, 0}, Cut::Manner::refuses);
  cut.delay = 200ms;
  Fault death = after_first_epoch(Kind::kill_launcher, 2);
  death.delay = timeout * 3 / 5;
  scenario.faults = {cut, death};
  for (const Rank end : {0, 1}) {
    scenario.faults.push_back(
        after_first_epoch(Kind::stop_launcher, end, timeout * 3 / 4 + random.up_to(timeout / 5)));
  }
  return scenario;
}

/// Bug 76. An agent is paused as it reports a link that could not be made, and only it could name
/// the other end.
Scenario agent_stops_beside_an_unmade_link(std::uint64_t seed) {
  Scenario scenario = job_on({0, 0, 1, 1, 2, 2, 3, 3}, seed);
  scenario.faults = {
      {.kind = Kind::unmade_link, .victim = 2},
      {.kind = Kind::stop_agent, .moment = Moment::alarm, .victim = 2, .length = 10 * timeout}};
  return scenario;
}

/// Bug 1340. A host is evicted behind a cut, which heals once the rest have finished.
Scenario evicted_behind_a_cut(std::uint64_t seed) {
  Random random{seed + 1};
  Scenario scenario = job_on({0, 1, 2, 3}, seed);
  scenario.spare_nodes = 2;
  Fault cut = cut_between({-1, -1, -1, 1}, random.pick({Cut::Manner::silent, Cut::Manner::resets}));
  cut.length = harmless_cut() - random.up_to(timeout / 4);
  scenario.faults = {cut, after_first_epoch(Kind::evict, 3)};
  return scenario;
}

}  // namespace

std::map<std::string, Story> open_bug_stories() {
  return {{"third-dies-before-paused-ends-ask", third_dies_before_paused_ends_ask},
          {"agent-stops-beside-an-unmade-link", agent_stops_beside_an_unmade_link},
          {"evicted-behind-a-cut", evicted_behind_a_cut}};
}

}  // namespace relay::sim
