// Dead paths that a third can bridge, thirds that fail, and paths that nobody can bridge.
#include <numeric>

#include "stories.hpp"
#include "story_parts.hpp"

namespace relay::sim {
namespace {

using Kind = Fault::Kind;

/// Rank and host are the same. Rank 0 holds the job up, so that it outlasts what befalls it.
Scenario long_job_on(int hosts, std::uint64_t seed) {
  std::vector<int> host_of_rank(hosts);
  std::iota(host_of_rank.begin(), host_of_rank.end(), 0);
  Scenario scenario = job_on(std::move(host_of_rank), seed);
  scenario.faults = {after_first_epoch(Kind::stall, 0, 4 * timeout)};
  return scenario;
}

Fault dead_path(const Scenario& scenario, int host, int other, Random& random) {
  using enum Cut::Manner;
  std::vector<int> sides(scenario.host_count);
  sides[host] = 1;
  sides[other] = -1;
  Fault fault =
      cut_between(std::move(sides), random.pick({silent, silent, refuses, resets, blocks_ports}));
  fault.is_one_way = fault.manner == blocks_ports || (fault.manner == silent && random.one_in(4));
  return fault;
}

/// It strikes that host so long after rank 0 has its first epoch done, or soon after.
Fault later(Kind kind, int host, Duration delay, std::optional<Duration> length = {}) {
  Fault fault = after_first_epoch(kind, host, length);
  fault.delay = delay;
  return fault;
}

std::vector<int> shuffled_hosts(int count, Random& random) {
  std::vector<int> hosts(count);
  std::iota(hosts.begin(), hosts.end(), 0);
  for (int place = 1; place < count; ++place)
    std::swap(hosts[place], hosts[random.below(place + 1)]);
  return hosts;
}

/// Any host may die, pause, leave or be cut off, so routes move, and some paths lose their last.
Scenario thirds_come_and_go(std::uint64_t seed) {
  Random random{seed + 1};
  Scenario scenario = long_job_on(random.between(3, 7), seed);
  scenario.launchers_return = random.one_in(3);
  for (int paths = random.between(1, 3); paths > 0; --paths) {
    const std::vector<int> hosts = shuffled_hosts(scenario.host_count, random);
    Fault& path = scenario.faults.emplace_back(dead_path(scenario, hosts[0], hosts[1], random));
    path.delay = random.skewed_up_to(2 * timeout);
    if (random.one_in(3)) path.length = random.up_to(3 * timeout);
  }
  for (int faults = random.between(1, 3); faults > 0; --faults) {
    const Kind kind = random.pick({Kind::crash, Kind::kill_launcher, Kind::end_launcher,
                                   Kind::stop_agent, Kind::stop_launcher, Kind::power_loss});
    const bool has_length = kind >= Kind::stop_agent || kind == Kind::power_loss;
    scenario.faults.push_back(
        later(kind, random.below(scenario.host_count), random.up_to(3 * timeout),
              has_length ? std::optional{random.up_to(3 * timeout)} : std::nullopt));
  }
  return scenario;
}

/// All that could bridge the path sleep far past the timeout, from before it dies or after.
Scenario every_third_is_paused(std::uint64_t seed) {
  Random random{seed + 1};
  Scenario scenario = long_job_on(random.between(3, 5), seed);
  const std::vector<int> hosts = shuffled_hosts(scenario.host_count, random);
  scenario.faults.push_back(dead_path(scenario, hosts[0], hosts[1], random));
  scenario.faults.back().delay = random.up_to(timeout);
  const Duration start = random.up_to(2 * timeout);
  for (const int third : std::span{hosts}.subspan(2))
    scenario.faults.push_back(later(Kind::stop_launcher, third, start, 4 * timeout));
  return scenario;
}

/// One end reaches only some hosts, and the other end only the rest. One of those may be paused.
Scenario no_third_reaches_both(std::uint64_t seed) {
  Random random{seed + 1};
  Scenario scenario = long_job_on(random.between(4, 7), seed);
  const std::vector<int> hosts = shuffled_hosts(scenario.host_count, random);
  scenario.faults.push_back(dead_path(scenario, hosts[0], hosts[1], random));
  for (int place = 2; place < scenario.host_count; ++place)
    scenario.faults.push_back(dead_path(scenario, hosts[place % 2], hosts[place], random));
  if (random.one_in(2)) {
    scenario.faults.push_back(later(random.pick({Kind::crash, Kind::stop_launcher}),
                                    random.below(scenario.host_count), random.up_to(2 * timeout),
                                    random.up_to(2 * timeout)));
  }
  return scenario;
}

/// The news of a crash goes round a path that has long been dead, and so does the launcher that
/// comes back, whichever host that is.
Scenario crash_behind_a_detour(std::uint64_t seed) {
  Random random{seed + 1};
  Scenario scenario = long_job_on(random.between(4, 7), seed);
  scenario.launchers_return = true;
  scenario.has_a_third_for_each_path = true;
  const std::vector<int> hosts = shuffled_hosts(scenario.host_count, random);
  scenario.faults.push_back(dead_path(scenario, hosts[0], hosts[1], random));
  scenario.faults.push_back(
      later(Kind::crash, random.below(scenario.host_count), 2 * timeout + random.up_to(timeout)));
  return scenario;
}

/// Three hosts of thirty have a fifth of their paths dead, and other ones after each timeout.
Scenario bad_paths_keep_moving(std::uint64_t seed) {
  Random random{seed + 1};
  Scenario scenario = long_job_on(30, seed);
  for (int turn = 0; turn < 3; ++turn) {
    for (int bad = 0; bad < 3; ++bad) {
      std::vector<int> sides(scenario.host_count);
      for (int& side : sides) side = random.one_in(5) ? -1 : 0;
      sides[random.below(scenario.host_count)] = 1;
      Fault& cut = scenario.faults.emplace_back(cut_between(sides, Cut::Manner::silent));
      cut.delay = turn * timeout * 3 / 2;
      cut.length = timeout * 3 / 2;
    }
  }
  scenario.faults.push_back(
      later(Kind::crash, random.below(scenario.host_count), random.up_to(4 * timeout)));
  return scenario;
}

/// Two hosts have notice, and one of them bridges the other's dead path to the heir.
Scenario leaver_bridges_for_a_leaver(std::uint64_t seed) {
  Random random{seed + 1};
  Scenario scenario = job_on({0, 1, 2}, seed);
  const std::vector<int> hosts = shuffled_hosts(scenario.host_count, random);
  const Duration noticed_after = timeout / 2 + random.up_to(timeout);
  scenario.faults = {after_first_epoch(Kind::stall, 0, noticed_after + 1s),
                     dead_path(scenario, hosts[0], hosts[2], random),
                     later(Kind::notice, hosts[0], noticed_after),
                     later(Kind::notice, hosts[1], noticed_after)};
  return scenario;
}

/// All but one or two hosts hand over together, on notice or by leave(). The path from one of them
/// to each heir has long been dead, or dies so late that nobody has asked for a detour yet.
Scenario leavers_beside_a_dead_path(std::uint64_t seed) {
  Random random{seed + 1};
  std::vector<int> host_of_rank(random.between(3, 5));
  std::iota(host_of_rank.begin(), host_of_rank.end(), 0);
  Scenario scenario = job_on(std::move(host_of_rank), seed);
  const std::vector<int> hosts = shuffled_hosts(scenario.host_count, random);
  const int heirs = scenario.host_count == 3 ? 1 : random.between(1, 2);
  const Duration leaves_after = timeout / 2 + random.up_to(timeout);
  scenario.faults = {after_first_epoch(Kind::stall, 0, leaves_after + 1s)};
  const bool dies_late = random.one_in(2);
  for (const int heir : std::span{hosts}.first(heirs)) {
    Fault& path = scenario.faults.emplace_back(dead_path(scenario, hosts.back(), heir, random));
    if (!dies_late) continue;
    path.moment = Moment::new_generation;
    path.victim = hosts.back();
  }
  for (const int leaver : std::span{hosts}.subspan(heirs))
    scenario.faults.push_back(
        later(random.pick({Kind::notice, Kind::hand_over}), leaver, leaves_after));
  return scenario;
}

/// All but one host hand over together while packets are lost, so some have detours round paths
/// that still work. Those detours end with their thirds.
Scenario leavers_among_lost_packets(std::uint64_t seed) {
  Random random{seed + 1};
  Scenario scenario = job_on({0, 1, 2, 3, 4}, seed);
  const std::vector<int> hosts = shuffled_hosts(scenario.host_count, random);
  std::vector<int> sides(scenario.host_count, 1);
  sides[hosts[0]] = sides[hosts[1]] = -1;
  Fault losses = cut_between(std::move(sides), Cut::Manner::loses_packets);
  losses.kind = Kind::packet_loss;
  losses.length = 10 * timeout;
  scenario.faults = {after_first_epoch(Kind::stall, 0, 1s), losses};
  for (const int leaver : std::span{hosts}.subspan(1))
    scenario.faults.push_back(later(Kind::notice, leaver, 0s));
  return scenario;
}

/// Some hosts reach the rest only through one or two, which each meet one of those `fates`.
Scenario befall_the_bridges(std::uint64_t seed, std::initializer_list<Kind> fates) {
  Random random{seed + 1};
  Scenario scenario = long_job_on(random.between(4, 7), seed);
  const std::vector<int> hosts = shuffled_hosts(scenario.host_count, random);
  const int bridges = random.between(1, 2);
  const bool is_a_star = random.one_in(3);
  const int edge = random.between(bridges + 1, scenario.host_count - 1);
  for (int one = bridges; one < scenario.host_count; ++one) {
    for (int other = one + 1; other < scenario.host_count; ++other) {
      if (is_a_star || (one < edge && other >= edge))
        scenario.faults.push_back(dead_path(scenario, hosts[one], hosts[other], random));
    }
  }
  for (const int bridge : std::span{hosts}.first(bridges)) {
    scenario.faults.push_back(
        later(random.pick(fates), bridge, 2 * timeout + random.skewed_up_to(timeout)));
  }
  return scenario;
}

Scenario the_bridges_must_go(std::uint64_t seed) {
  return befall_the_bridges(seed, {Kind::notice, Kind::hand_over});
}

/// Their launchers live on, so nobody else is lost.
Scenario the_bridges_lose_their_processes(std::uint64_t seed) {
  return befall_the_bridges(seed, {Kind::crash, Kind::crash, Kind::leave});
}

Scenario the_bridges_are_evicted(std::uint64_t seed) {
  Scenario scenario = befall_the_bridges(seed, {Kind::evict});
  scenario.spare_nodes = 2;
  return scenario;
}

/// With a short timeout, the only third of a dead path sleeps for longer than that, and wakes.
Scenario short_timeout_beside_a_paused_third(std::uint64_t seed) {
  Random random{seed + 1};
  Scenario scenario = long_job_on(3, seed);
  scenario.spare_nodes = 2;
  scenario.short_timeout = timeout / 4;
  const std::vector<int> hosts = shuffled_hosts(scenario.host_count, random);
  scenario.faults.push_back(dead_path(scenario, hosts[0], hosts[1], random));
  scenario.faults.push_back(later(Kind::stop_agent, hosts[2],
                                  timeout / 2 + random.up_to(timeout / 4),
                                  timeout / 2 + random.up_to(timeout)));
  return scenario;
}

}  // namespace

std::map<std::string, Story> detour_stories() {
  return {{"thirds-come-and-go", thirds_come_and_go},
          {"every-third-is-paused", every_third_is_paused},
          {"no-third-reaches-both", no_third_reaches_both},
          {"crash-behind-a-detour", crash_behind_a_detour},
          {"bad-paths-keep-moving", bad_paths_keep_moving},
          {"leaver-bridges-for-a-leaver", leaver_bridges_for_a_leaver},
          {"leavers-beside-a-dead-path", leavers_beside_a_dead_path},
          {"leavers-among-lost-packets", leavers_among_lost_packets},
          {"the-bridges-must-go", the_bridges_must_go},
          {"the-bridges-lose-their-processes", the_bridges_lose_their_processes},
          {"the-bridges-are-evicted", the_bridges_are_evicted},
          {"short-timeout-beside-a-paused-third", short_timeout_beside_a_paused_third}};
}

}  // namespace relay::sim
