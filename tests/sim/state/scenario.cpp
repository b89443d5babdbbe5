#include "scenario.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <array>
#include <numeric>
#include <utility>

#include "../random.hpp"

namespace relay::sim {

std::vector<int> draw_nodes(Random& random, bool is_small) {
  if (is_small) return random.pick<std::vector<int>>({{2}, {1, 1}, {2, 1}, {1, 1, 1}});
  // Past 17 nodes, some hold no copy of each other's.
  const bool is_wide = random.one_in(200);
  std::vector<int> nodes(is_wide ? random.between(17, 36) : random.between(1, 6));
  const int most = is_wide ? 1 : random.between(1, nodes.size() < 3 ? 5 : 3);
  for (int& processes : nodes) processes = random.between(1, most);
  return nodes;
}

Scenario draw_scenario(std::uint64_t seed, bool is_small) {
  using enum Fault::Kind;
  Random random{seed};
  Scenario scenario{.seed = seed, .is_small = is_small, .nodes = draw_nodes(random, is_small)};
  const bool has_directory = random.one_in(2);
  scenario.state = {.copies = has_directory ? random.between(0, 2) : random.pick({1, 1, 2, 3}),
                    .has_directory = has_directory,
                    .may_start_afresh = random.one_in(5)};
  scenario.phases = is_small ? random.between(1, 3) : random.pick({2, 3, 3, 5, 7});
  scenario.slices = random.between(1, is_small ? 6 : random.pick({6, 30}));
  scenario.slice_updates = random.between(1, 40);
  scenario.items_per_buffer = is_small ? 64 : random.pick({2, 8, 64});
  scenario.longest_delay = random.pick({0, 20, 200});
  scenario.replacement_percent = random.pick({0, 50, 100});
  scenario.keeps_p6 = !random.one_in(3);

  // A phase takes about 50 steps for each process.
  const int steps_in_phase = 50 * std::reduce(scenario.nodes.begin(), scenario.nodes.end());
  int step = random.below(steps_in_phase * scenario.phases);
  for (int count = is_small ? random.between(0, 2) : random.between(1, 7); count > 0; --count) {
    const Fault::Kind kind =
        has_directory && random.one_in(3)
            ? random.pick({job_killed, power_cut, power_cut, power_cut, disk_error})
            : random.pick({crash, crash, node_crash, cut, cut, pause, broken_link});
    step +=
        1 + random.below(random.pick({steps_in_phase / 10, steps_in_phase, 3 * steps_in_phase}));
    scenario.faults.push_back({kind, step});
  }
  return scenario;
}

void add_leavers(Scenario& scenario) {
  Random random{scramble(scenario.seed)};
  for (int more = random.between(1, scenario.is_small ? 2 : 4); more > 0; --more) {
    scenario.nodes.push_back(scenario.is_small ? 1 : random.between(1, 2));
  }
  const int steps_in_phase = 50 * std::reduce(scenario.nodes.begin(), scenario.nodes.end());
  int step = steps_in_phase + random.below(steps_in_phase * scenario.phases);
  for (int count = random.between(1, std::ssize(scenario.nodes) + 1); count > 0; --count) {
    scenario.faults.push_back({Fault::Kind::notice, step});
    step += 1 + random.below(random.pick({5, steps_in_phase / 2}));
  }
}

void add_parity(Scenario& scenario) {
  Random random{scramble(~scenario.seed)};
  const int before = std::reduce(scenario.nodes.begin(), scenario.nodes.end());
  const int most = scenario.is_small ? 1 : random.between(1, 2);
  const int nodes = scenario.state.copies + random.between(2, scenario.is_small ? 3 : 6);
  scenario.nodes.assign(nodes, most);
  if (random.one_in(3)) scenario.nodes.back() = 1;
  if (random.one_in(8)) scenario.nodes = {nodes};
  // With the larger figures, a part has both kinds of shard, and changes kind between commits.
  scenario.large_part_bytes = random.pick({0, 0, 300, 500});
  scenario.keeps_owners = !random.one_in(3);
  scenario.has_weights = random.one_in(4);
  scenario.grows = random.one_in(3);
  // The faults keep their places in a run that has more steps.
  const int processes = std::reduce(scenario.nodes.begin(), scenario.nodes.end());
  for (Fault& fault : scenario.faults) fault.step = 3 * fault.step * processes / (2 * before) + 1;
}

void widen(Scenario& scenario) {
  Random random{scramble(scenario.seed + 1)};
  const int before = std::reduce(scenario.nodes.begin(), scenario.nodes.end());
  scenario.nodes.assign(random.between(30, 36), random.pick({1, 1, 5}));
  const int processes = std::reduce(scenario.nodes.begin(), scenario.nodes.end());
  for (Fault& fault : scenario.faults) fault.step = fault.step * processes / before + 1;
}

void add_chains(Scenario& scenario) {
  scenario.has_slow_changes = true;
  // With more than six, pieces are merged.
  const int factor = scenario.is_small ? 3 : 4;
  scenario.phases *= factor;
  // Faults that came close together still do.
  int last = 0;
  int shift = 0;
  for (Fault& fault : scenario.faults) {
    const int gap = fault.step - std::exchange(last, fault.step);
    if (gap > 50) shift += gap * (2 * factor - 1);
    fault.step += shift;
  }
}

std::string name_of(Fault::Kind kind) {
  constexpr std::array names{"crash",  "node-crash", "cut",       "pause",     "broken-link",
                             "notice", "job-killed", "power-cut", "disk-error"};
  return names[static_cast<std::size_t>(kind)];
}

std::string describe(const Scenario& scenario) {
  std::string text =
      fmt::format("nodes of {}, {} copies{}{}, {} phases", scenario.nodes, scenario.state.copies,
                  scenario.state.has_directory ? ", a directory" : "",
                  scenario.state.may_start_afresh ? ", may start afresh" : "", scenario.phases);
  for (const Fault& fault : scenario.faults) {
    text += fmt::format("; {} at {}", name_of(fault.kind), fault.step);
  }
  return text;
}

}  // namespace relay::sim
