#include "stories.hpp"

#include <numeric>
#include <utility>

#include "story_parts.hpp"

namespace relay::sim {
namespace {

using Kind = Fault::Kind;

/// Hosts 1 and 2 started with three processes each. What is left of host 1 has no quorum even with
/// rank 0, which both ends can reach, and which puts the regroup off until the link has timed out.
Scenario dead_link_after_exits(std::uint64_t seed) {
  Scenario scenario = job_on({0, 1, 1, 1, 2, 2, 2}, seed);
  scenario.faults = {cut_between({0, 1, -1}, Cut::Manner::silent),
                     after_first_epoch(Kind::crash, 1), after_first_epoch(Kind::crash, 2),
                     after_first_epoch(Kind::stall, 0, 2 * timeout)};
  return scenario;
}

/// Each end names the other, and the sleepers wake to both lists.
Scenario dead_link_beside_sleepers(std::uint64_t seed) {
  Scenario scenario = job_on({1, 0, 1, 2, 2, 0, 2, 0}, seed);
  scenario.faults = {{.kind = Kind::freeze_node, .victim = 7, .length = 3 * timeout},
                     {.kind = Kind::dead_link, .delay = 100ms, .side_of_host = {0, 1, -1}}};
  return scenario;
}

/// The same on more hosts, and the sleepers wake at different times.
Scenario dead_link_beside_late_sleepers(std::uint64_t seed) {
  Scenario scenario = job_on({0, 0, 1, 2, 3, 4, 5, 6, 7, 7}, seed);
  scenario.faults = {cut_between({1, 0, 0, 0, 0, 0, 0, -1}, Cut::Manner::silent)};
  Random random{seed + 1};
  for (Rank sleeper = 2; sleeper < 8; ++sleeper) {
    scenario.faults.push_back(
        after_first_epoch(Kind::freeze, sleeper, 3 * timeout + random.up_to(1s)));
  }
  return scenario;
}

/// A random job, with its own first fault, where a link dies and all the other hosts sleep.
Scenario dead_link_beside_random_sleepers(std::uint64_t seed) {
  Scenario scenario = draw_scenario(seed, Scale::mixed);
  if (scenario.host_count < 3) return dead_link_beside_sleepers(seed);
  Random random{seed + 1};
  scenario.faults.resize(std::min<std::size_t>(scenario.faults.size(), random.below(2)));
  std::vector<int> sides(scenario.host_count);
  const int end = random.below(scenario.host_count);
  sides[end] = 1;
  sides[(end + random.between(1, scenario.host_count - 1)) % scenario.host_count] = -1;
  const Duration start = random.pick<Duration>({0s, random.up_to(timeout + 1s)});
  const Duration spread = random.pick<Duration>({1ms, 1s, timeout});
  for (Rank rank = 0; rank < scenario.size(); ++rank) {
    if (sides[scenario.host_of_rank[rank]] != 0) continue;
    scenario.faults.push_back({.kind = Kind::freeze,
                               .delay = start,
                               .victim = rank,
                               .length = 2 * timeout + random.up_to(spread)});
  }
  scenario.faults.push_back({.kind = Kind::dead_link, .delay = 1ms, .side_of_host = sides});
  return scenario;
}

/// Host 0 is all newcomers, and rank 3 sleeps as it enters. The link between hosts 0 and 1 dies,
/// and host 2 can reach both ends.
Scenario dead_link_beside_newcomers(std::uint64_t seed) {
  Scenario scenario = job_on({0, 1, 0, 1, 2, 2}, seed);
  scenario.restarts_the_crashed = true;
  scenario.faults = {
      after_first_epoch(Kind::crash_node, 0),
      {.kind = Kind::freeze, .moment = Moment::new_generation, .victim = 3, .length = 3 * timeout},
      {.kind = Kind::dead_link,
       .moment = Moment::new_generation,
       .delay = 100ms,
       .victim = 1,
       .side_of_host = {1, -1, 0}}};
  return scenario;
}

/// Host 1 loses its links with hosts 0 and 5 while the rest sleep. Each of the two lists leaves a
/// quorum, and the first to wake merge them into one that does not.
Scenario two_dead_links_beside_sleepers(std::uint64_t seed) {
  Scenario scenario = job_on({0, 0, 0, 1, 1, 1, 2, 2, 2, 3, 3, 3, 4, 4, 4, 5, 5, 5}, seed);
  scenario.hops = 2;
  scenario.regrouping_percent = 0;
  scenario.faults = {{.kind = Kind::dead_link, .delay = 1ms, .side_of_host = {1, -1, 0, 0, 0, 0}},
                     {.kind = Kind::dead_link,
                      .delay = 4ms,
                      .length = timeout + 800ms,
                      .side_of_host = {0, 1, 0, 0, 0, -1}}};
  Random random{seed + 1};
  for (Rank sleeper = 6; sleeper < scenario.size(); ++sleeper) {
    scenario.faults.push_back(
        {.kind = Kind::freeze, .victim = sleeper, .length = 2 * timeout + random.up_to(1s)});
  }
  return scenario;
}

/// The smaller side can still be heard, and one of the larger wakes to its complaints and its list.
Scenario one_way_cut_beside_a_sleeper(std::uint64_t seed) {
  Scenario scenario = job_on({0, 0, 1, 1, 2, 2, 3, 3, 4, 4, 5, 5, 6, 6, 7, 7, 8, 8}, seed);
  Random random{seed + 1};
  Fault cut = cut_between({-1, 1, 1, 1, 1, -1, -1, -1, -1}, Cut::Manner::silent);
  cut.kind = Kind::partition;
  cut.is_one_way = true;
  const Rank sleeper = random.between(10, 17);
  scenario.faults = {cut, after_first_epoch(Kind::freeze, sleeper, timeout + random.up_to(2s))};
  return scenario;
}

/// A random job splits at random, and a process may sleep or a host die meanwhile. In half of the
/// runs it stands idle first, so that each silence dates from a keepalive of its own.
Scenario random_split(std::uint64_t seed, Random& random, Fault cut, int fewest_hosts = 3,
                      int most_hosts = 12) {
  const int hosts = random.between(fewest_hosts, most_hosts);
  const int widest = random.between(1, 3);
  const bool is_ragged = random.one_in(3);
  std::vector<int> host_of_rank;
  for (int host = 0; host < hosts; ++host) {
    host_of_rank.insert(host_of_rank.end(), is_ragged ? random.between(1, widest) : widest, host);
    cut.side_of_host.push_back(host % 2 == 0 ? 1 : -1);
    if (host >= 2 && random.one_in(4)) cut.side_of_host.back() *= -1;
    std::swap(cut.side_of_host.back(), cut.side_of_host[random.below(host + 1)]);
  }
  Scenario scenario = job_on(std::move(host_of_rank), seed);
  scenario.hops = random.between(1, 3);
  cut.kind = Kind::partition;
  if (random.one_in(2)) {
    cut.delay = 1s;
    scenario.faults.push_back(after_first_epoch(Kind::stall, 0, cut.delay + 100ms));
  }
  scenario.faults.push_back(cut);
  for (const Kind kind : {Kind::freeze, Kind::freeze, Kind::crash_node, Kind::kill_launcher}) {
    if (!random.one_in(4)) continue;
    Fault fault = after_first_epoch(kind, random.below(scenario.size()));
    fault.delay = cut.delay + random.up_to(timeout);
    if (kind == Kind::freeze) fault.length = random.up_to(timeout + 1s);
    scenario.faults.push_back(fault);
  }
  return scenario;
}

/// The cut heals while the sides draw their lists, at once or link by link.
Fault cut_for_about_the_timeout(Random& random) {
  Fault cut = cut_between({}, Cut::Manner::silent);
  cut.is_one_way = random.one_in(3);
  cut.length = timeout + random.pick<Duration>({random.up_to(3s) - 1500ms, random.up_to(700ms)});
  cut.healing_time = random.pick<Duration>({0s, 100ms, 1s});
  return cut;
}

Scenario split_heals_at_the_timeout(std::uint64_t seed) {
  Random random{seed + 1};
  return random_split(seed, random, cut_for_about_the_timeout(random));
}

Scenario wide_split_heals_at_the_timeout(std::uint64_t seed) {
  Random random{seed + 1};
  return random_split(seed, random, cut_for_about_the_timeout(random), 20, 48);
}

/// One side hears the other's complaints and lists for as long as they take to draw.
Scenario one_way_split(std::uint64_t seed) {
  Random random{seed + 1};
  Fault cut = cut_between({}, Cut::Manner::silent);
  cut.is_one_way = true;
  cut.length = 3 * timeout;
  return random_split(seed, random, cut);
}

/// Rank 1 dies while a short-lived firewall has reset its host's connections, and its node-mate
/// sleeps.
Scenario crash_hidden_beside_a_sleeper(std::uint64_t seed) {
  Scenario scenario = job_on({0, 1, 1}, seed);
  Fault firewall = cut_between({1, -1}, Cut::Manner::resets);
  firewall.length = 1s;
  Fault crash = after_first_epoch(Kind::crash, 1);
  crash.delay = 500ms;
  scenario.faults = {firewall, after_first_epoch(Kind::freeze, 2, 3 * timeout), crash};
  return scenario;
}

/// A host restarts within the timeout, and mostly another takes its agent's port.
Scenario restarted_host_with_taken_ports(std::uint64_t seed) {
  Random random{seed + 1};
  std::vector<int> host_of_rank;
  for (int host = random.between(2, 6); host > 0; --host) {
    host_of_rank.insert(host_of_rank.end(), random.between(1, 4), host);
  }
  const Rank victim = static_cast<Rank>(host_of_rank.size());
  host_of_rank.insert(host_of_rank.end(), random.between(2, 8), 0);
  Scenario scenario = job_on(std::move(host_of_rank), seed);
  scenario.hops = random.between(1, 3);
  scenario.has_taken_ports = true;
  scenario.usurpers_per_stranger = random.pick({1, 1, 4});
  scenario.faults = {after_first_epoch(Kind::power_loss, victim, random.up_to(timeout))};
  return scenario;
}

/// Rank 7 dies at the start, and only the ends of a dead link are awake.
Scenario crash_hidden_beside_a_dead_link(std::uint64_t seed) {
  Scenario scenario = job_on({0, 0, 1, 2, 3, 3, 4, 5, 5}, seed);
  scenario.hops = 3;
  scenario.faults = {{.kind = Kind::dead_link, .delay = 1ms, .side_of_host = {0, 0, 0, -1, 1, 0}},
                     {.kind = Kind::crash, .delay = 2ms, .victim = 7}};
  for (const Rank sleeper : {0, 1, 2, 3, 7, 8}) {
    scenario.faults.push_back({.kind = Kind::freeze, .victim = sleeper, .length = 3 * timeout});
  }
  return scenario;
}

/// Rank 4 is alone on its host, and rank 0 has crashed. It leaves during a short cut.
Scenario leaver_without_successors(std::uint64_t seed) {
  Scenario scenario = job_on({0, 0, 0, 0, 1}, seed);
  scenario.regrouping_percent = 0;
  scenario.longest_transit = 20us;
  scenario.longest_wake_up = 5ms;
  scenario.faults = {
      {.kind = Kind::crash, .victim = 0},
      {.kind = Kind::partition, .delay = 200us, .length = 1500ms, .side_of_host = {1, -1}}};
  return scenario;
}

/// The lower of two hosts has left the job, and is at work of its own when its launcher is killed.
Scenario launcher_dies_after_its_ranks_left(std::uint64_t seed) {
  Scenario scenario = job_on({0, 1}, seed);
  scenario.epochs = 2;
  scenario.regrouping_percent = 100;
  scenario.work_after_leaving = 10s;
  scenario.faults = {{.kind = Kind::leave, .victim = 0},
                     {.kind = Kind::freeze, .moment = Moment::regroup, .victim = 1, .length = 3s},
                     {.kind = Kind::kill_launcher, .delay = 2s, .victim = 0}};
  return scenario;
}

/// The job and the faults of one seed under --taken-ports, with the timing of another. A seed alone
/// loses its race whenever the protocols change.
Scenario retimed(std::uint64_t original, std::uint64_t seed) {
  Scenario scenario = draw_scenario(original, Scale::mixed);
  add_taken_ports(scenario);
  scenario.seed = seed;
  return scenario;
}

/// A host dies at a new generation's first `done`, and another answers at its port before its
/// connections have closed. Then there is one more crash.
Scenario ports_taken_before_the_closes(std::uint64_t seed) {
  Scenario scenario = retimed(2853301259, seed);
  Random random{seed + 1};
  for (Fault& fault : scenario.faults) {
    if (fault.moment == Moment::alarm) fault.delay = random.up_to(400ms);
    if (fault.kind == Kind::stall) fault.length = 1s;
  }
  return scenario;
}

/// A process is cut off in a regroup, when many have gone.
Scenario cut_off_with_no_watch_left(std::uint64_t seed) {
  return retimed(3470987877, seed);
}

/// A host dies unseen and is back within the timeout, and a stranger that never speaks has its
/// port.
Scenario silent_stranger(std::uint64_t seed) {
  Random random{seed + 1};
  Scenario scenario = job_on({0, 0, 1, 1, 2, 2}, seed);
  scenario.has_taken_ports = true;
  scenario.usurpers_per_stranger = 1;
  const Rank victim = random.below(scenario.size());
  if (random.one_in(2)) {
    scenario.faults = {after_first_epoch(Kind::power_loss, victim, random.up_to(1s))};
    return scenario;
  }
  // Or a brief firewall has reset its connections by the time that it is killed.
  std::vector<int> sides(scenario.host_count, -1);
  sides[scenario.host_of_rank[victim]] = 1;
  scenario.faults = {
      after_first_epoch(Kind::stall, 0, 2s),
      cut_between(sides, Cut::Manner::resets),
      {.kind = Kind::kill_launcher, .moment = Moment::done, .delay = 1500ms, .victim = victim}};
  scenario.faults[1].length = 1600ms;
  return scenario;
}

/// So many have crashed that the rest have no links to each other, and then a cut parts them.
Scenario cut_in_regroup_after_many_crashes(std::uint64_t seed) {
  Random random{seed + 1};
  if (random.one_in(2)) return retimed(2767294618, seed);
  std::vector<int> host_of_rank;
  for (int host = random.between(4, 12); host > 0; --host) {
    host_of_rank.insert(host_of_rank.end(), 4, host - 1);
  }
  Scenario scenario = job_on(std::move(host_of_rank), seed);
  scenario.hops = 3;
  for (Rank rank = 0; rank < scenario.size(); ++rank) {
    if (!random.one_in(6)) scenario.faults.push_back(after_first_epoch(Kind::crash, rank));
  }
  scenario.faults.push_back({.kind = Kind::partition,
                             .moment = Moment::regroup,
                             .count = random.between(1, 3),
                             .delay = random.skewed_up_to(200ms)});
  return scenario;
}

/// A crash as an epoch ends, and so two ballots among a few agents, some of which may leave. Under
/// --exhaustive each agent is killed, and stopped, before each of its messages.
Scenario ballots(std::uint64_t seed) {
  Random random{seed + 1};
  std::vector<int> host_of_rank{0};
  for (int host = random.between(2, 5); host > 0; --host) host_of_rank.push_back(host - 1);
  Scenario scenario = job_on(std::move(host_of_rank), seed);
  scenario.is_light = true;
  scenario.epochs = 2;
  scenario.regrouping_percent = random.pick({50, 100});
  scenario.faults = {{.moment = random.pick({Moment::vote, Moment::done}),
                      .count = random.between(1, scenario.size())}};
  return scenario;
}

/// Three more faults strike agents in the middle of those ballots.
Scenario troubled_ballots(std::uint64_t seed) {
  Scenario scenario = ballots(seed);
  Random random{seed + 2};
  for (int number = 0; number < 3; ++number) {
    Fault fault{.kind = random.pick({Kind::kill_agent, Kind::end_launcher, Kind::stop_agent,
                                     Kind::stop_launcher, Kind::partition, Kind::dead_link}),
                .moment = Moment::ballot,
                .count = random.between(1, 10 * scenario.host_count),
                .length = random.up_to(random.pick<Duration>({1s, 2 * timeout}))};
    scenario.faults.push_back(fault);
  }
  return scenario;
}

/// From three to six hosts, with two processes each: ranks 2h and 2h + 1 are on host h.
Scenario job_of_pairs(std::uint64_t seed, Random& random) {
  std::vector<int> host_of_rank;
  for (int host = 0, hosts = random.between(3, 6); host < hosts; ++host) {
    host_of_rank.insert(host_of_rank.end(), 2, host);
  }
  return job_on(std::move(host_of_rank), seed);
}

/// That host has `side`, and the others the opposite.
Fault cut_around(int host, int side, const Scenario& scenario, Cut::Manner manner) {
  std::vector<int> sides(scenario.host_count, -side);
  sides[host] = side;
  Fault cut = cut_between(std::move(sides), manner);
  cut.is_one_way = manner == Cut::Manner::blocks_ports;
  return cut;
}

/// For --round-trip: nothing is ever cut, and there may be a crash and a pause.
Scenario sound_network(std::uint64_t seed) {
  Random random{seed + 1};
  Scenario scenario = job_of_pairs(seed, random);
  for (const Kind kind : {Kind::crash, Kind::freeze, Kind::stop_launcher}) {
    if (random.one_in(2)) continue;
    Fault fault = after_first_epoch(kind, random.below(scenario.size()));
    if (kind != Kind::crash) fault.length = random.up_to(4 * timeout);
    scenario.faults.push_back(fault);
  }
  return scenario;
}

/// A host can take no calls, or make none, from now on.
Scenario one_way_firewall(std::uint64_t seed) {
  Random random{seed + 1};
  Scenario scenario = job_of_pairs(seed, random);
  scenario.allows_minority = random.one_in(2);
  scenario.faults = {cut_around(random.below(scenario.host_count), random.pick({1, -1}), scenario,
                                Cut::Manner::blocks_ports)};
  // Those that go on must not end soon, since that would tell the others.
  for (Rank rank = 0; rank < scenario.size(); rank += 2) {
    scenario.faults.push_back({.kind = Kind::stall,
                               .moment = Moment::new_generation,
                               .victim = rank,
                               .length = 5 * timeout});
  }
  return scenario;
}

/// Two processes die together, and for a moment the host of one can hear but not be heard.
Scenario crashes_in_a_glitch(std::uint64_t seed) {
  Random random{seed + 1};
  Scenario scenario = job_of_pairs(seed, random);
  Fault glitch = cut_around(2, random.pick({1, -1}), scenario,
                            random.pick({Cut::Manner::blocks_ports, Cut::Manner::silent}));
  glitch.length = random.up_to(timeout / 2);
  scenario.faults = {glitch};
  for (const Rank rank : {3, 5}) {
    Fault crash = after_first_epoch(Kind::crash, rank);
    crash.delay = 50ms;
    scenario.faults.push_back(crash);
  }
  scenario.faults.push_back(after_first_epoch(Kind::stall, 0, 100ms));
  return scenario;
}

/// A crash races with the end of the last epoch, and for a moment two other hosts can't reach each
/// other. One of those may have the epoch done, and leave.
Scenario leaver_behind_a_glitch(std::uint64_t seed) {
  Random random{seed + 1};
  Scenario scenario = job_on({0, 1, 2}, seed);
  scenario.epochs = 1;
  Fault glitch = cut_between({1, -1, 0}, Cut::Manner::silent);
  glitch.length = random.up_to(timeout / 2);
  scenario.faults = {glitch, {.kind = Kind::crash, .moment = Moment::vote, .victim = 2}};
  return scenario;
}

/// Most agents are stopped, and processes die both under one of those and elsewhere.
Scenario crashes_beside_a_paused_majority(std::uint64_t seed) {
  Random random{seed + 1};
  Scenario scenario = job_on({0, 1, 2, 3, 4}, seed);
  for (const Rank rank : {2, 3, 4}) {
    scenario.faults.push_back(
        after_first_epoch(Kind::stop_agent, rank, timeout + random.up_to(timeout)));
  }
  for (const Rank rank : {1, 2}) scenario.faults.push_back(after_first_epoch(Kind::crash, rank));
  return scenario;
}

/// A crash is told while most agents are stopped. More faults strike until they have woken.
Scenario faults_beside_a_paused_majority(std::uint64_t seed) {
  Random random{seed + 1};
  Scenario scenario = job_of_pairs(seed, random);
  const int first = random.below(scenario.host_count);
  const auto rank_on = [&](int host) { return 2 * ((first + host) % scenario.host_count); };
  for (int host = 1; host <= scenario.host_count / 2 + 1; ++host) {
    scenario.faults.push_back(
        after_first_epoch(random.pick({Kind::stop_agent, Kind::stop_launcher}), rank_on(host),
                          1s + random.up_to(timeout)));
  }
  scenario.faults.push_back(after_first_epoch(Kind::crash, rank_on(0)));
  for (int left = random.between(1, 3); left > 0; --left) {
    const Kind kind =
        random.pick({Kind::crash, Kind::kill_launcher, Kind::end_launcher, Kind::abort,
                     Kind::stop_agent, Kind::partition, Kind::dead_link});
    Fault fault = after_first_epoch(kind, random.below(scenario.size()), random.up_to(2 * timeout));
    fault.delay = random.up_to(timeout);
    scenario.faults.push_back(fault);
  }
  return scenario;
}

/// Neither the cut nor the pause that follows it reaches the pause limit, but together they do.
Scenario pause_after_a_cut(std::uint64_t seed) {
  Random random{seed + 1};
  Scenario scenario = job_of_pairs(seed, random);
  scenario.pause_limit = timeout / 2;
  Fault cut = cut_around(1, 1, scenario, Cut::Manner::silent);
  cut.length = timeout / 2 - random.up_to(timeout / 8);
  Fault pause = after_first_epoch(Kind::stop_launcher, 2, *scenario.pause_limit * 3 / 4);
  pause.delay = *cut.length - 10ms;
  scenario.faults = {cut, pause};
  return scenario;
}

/// One host is cut off and goes on alone. It is back while the others wait for a paused process.
Scenario minority_comes_back(std::uint64_t seed) {
  Random random{seed + 1};
  Scenario scenario = job_of_pairs(seed, random);
  scenario.allows_minority = true;
  scenario.epochs = 6;
  Fault cut = cut_around(scenario.host_count - 1, 1, scenario, Cut::Manner::silent);
  cut.length = timeout + random.up_to(timeout);
  scenario.faults = {cut,
                     after_first_epoch(Kind::freeze, 1, 4 * timeout),
                     {.kind = Kind::stall,
                      .moment = Moment::new_generation,
                      .victim = scenario.size() - 1,
                      .length = 3 * timeout}};
  return scenario;
}

/// The last host is cut off. The agent of another sleeps for most of the timeout, or runs only now
/// and then.
Scenario cut_beside_a_slow_agent(std::uint64_t seed) {
  Random random{seed + 1};
  Scenario scenario = job_on({0, 1, 2, 3, 4}, seed);
  const Cut::Manner manner = random.pick({Cut::Manner::silent, Cut::Manner::resets});
  scenario.faults = {cut_around(4, 1, scenario, manner)};
  const Rank victim = random.below(4);
  const Duration nap = random.pick<Duration>({700ms, timeout * 9 / 10});
  for (Duration start{}; start < 4 * timeout; start += nap + 20ms) {
    scenario.faults.push_back(after_first_epoch(Kind::stop_agent, victim, nap));
    scenario.faults.back().delay = start;
    if (nap > 1s) break;
  }
  return scenario;
}

/// One host of a job that stands idle is cut off for nearly as long as is harmless.
Scenario cut_heals_in_time(std::uint64_t seed) {
  Random random{seed + 1};
  Scenario scenario = job_of_pairs(seed, random);
  using enum Cut::Manner;
  Fault cut = cut_around(random.below(scenario.host_count), random.pick({1, -1}), scenario,
                         random.pick({silent, silent, refuses, resets, blocks_ports}));
  if (cut.manner == silent) cut.is_one_way = random.one_in(3);
  cut.delay = random.up_to(timeout);
  cut.length = harmless_cut() - random.skewed_up_to(timeout / 4);
  scenario.faults = {cut, after_first_epoch(Kind::stall, 0, random.up_to(3 * timeout))};
  return scenario;
}

/// Nobody is paused, but losses hold up the answers that would show it.
Scenario losses_under_a_pause_limit(std::uint64_t seed) {
  Random random{seed + 1};
  Scenario scenario = job_of_pairs(seed, random);
  scenario.pause_limit = 1s;
  Fault losses = cut_around(1, 1, scenario, Cut::Manner::loses_packets);
  losses.length = 10 * timeout;
  // The rest wait in a regroup for its replacement.
  scenario.launchers_return = true;
  scenario.faults = {losses, after_first_epoch(Kind::crash, 0, 0s)};
  return scenario;
}

/// For --round-trip: nobody is paused, but a cut holds up the answers that would show it.
Scenario cut_under_a_pause_limit(std::uint64_t seed) {
  Random random{seed + 1};
  Scenario scenario = job_of_pairs(seed, random);
  scenario.pause_limit = timeout / 2;
  Fault cut = cut_around(1, 1, scenario, Cut::Manner::silent);
  cut.delay = random.up_to(timeout / 4);
  cut.length = timeout / 2 - random.up_to(timeout / 8);
  scenario.faults = {cut};
  return scenario;
}

/// For --state. Hosts are evicted, drained and killed in one generation after another, while a busy
/// process puts off the next commit.
Scenario choices_between_commits(std::uint64_t seed) {
  Random random{seed + 1};
  std::vector<int> host_of_rank(random.between(2, 8));
  std::iota(host_of_rank.begin(), host_of_rank.end(), 0);
  Scenario scenario = job_on(std::move(host_of_rank), seed);
  scenario.spare_nodes = random.between(1, 2);
  scenario.launchers_return = scenario.admits_early = true;
  scenario.restarts_the_crashed = random.one_in(2);
  const Rank busy = random.below(scenario.size());
  for (int count = 1; count <= 4; ++count) {
    scenario.faults.push_back({.kind = Kind::stall,
                               .moment = Moment::new_generation,
                               .count = count,
                               .victim = busy,
                               .length = 2s});
    const Kind kind =
        random.pick({Kind::evict, Kind::evict, Kind::notice, Kind::crash, Kind::kill_launcher});
    scenario.faults.push_back(after_first_epoch(kind, random.below(scenario.size())));
    if (count > 1) scenario.faults.back().delay = random.up_to(count * 2s);
  }
  return scenario;
}

/// Every process but one dies between the list and the regroup, and that one in the interim,
/// perhaps beside a cut. Only their replacements are left.
Scenario only_replacements_are_left(std::uint64_t seed) {
  Random random{seed + 1};
  Scenario scenario = job_on({0, 1, 2, 2}, seed);
  scenario.restarts_the_crashed = true;
  scenario.faults = {after_first_epoch(Kind::leave, 3),
                     {.moment = Moment::failed, .victim = 0},
                     {.moment = Moment::failed, .victim = 1},
                     {.kind = random.pick({Kind::crash, Kind::kill_launcher, Kind::power_loss}),
                      .moment = Moment::new_generation,
                      .victim = 2,
                      .length = 3 * timeout}};
  if (random.one_in(2)) {
    scenario.faults.push_back({.kind = random.pick({Kind::partition, Kind::dead_link}),
                               .moment = Moment::new_generation,
                               .delay = random.up_to(1s),
                               .length = random.up_to(3 * timeout)});
  }
  return scenario;
}

/// For --round-trip: a launcher is stopped for long while the first calls are being replaced.
Scenario pause_among_new_calls(std::uint64_t seed) {
  Random random{seed + 1};
  Scenario scenario = job_of_pairs(seed, random);
  scenario.faults = {{.kind = Kind::stop_launcher,
                      .delay = random.up_to(timeout / 2),
                      .victim = random.below(scenario.size()),
                      .length = 3 * timeout,
                      .is_widespread = random.one_in(2)}};
  return scenario;
}

/// A host is paused for long. Its firewall resets its connections for a moment, or forgets them.
Scenario paused_host_loses_its_connections(std::uint64_t seed) {
  Random random{seed + 1};
  Scenario scenario = job_of_pairs(seed, random);
  Fault cut = cut_around(1, 1, scenario, random.pick({Cut::Manner::resets, Cut::Manner::forgets}));
  cut.delay = 100ms + random.up_to(2 * timeout);
  cut.length = cut.manner == Cut::Manner::resets ? random.up_to(harmless_cut()) : 0s;
  scenario.faults = {cut, after_first_epoch(Kind::stop_launcher, 2, 4 * timeout)};
  return scenario;
}

/// A paused host is cut off for all but a sixth of the timeout, which the documents allow.
Scenario paused_host_in_a_long_cut(std::uint64_t seed) {
  Random random{seed + 1};
  Scenario scenario = job_of_pairs(seed, random);
  scenario.longest_harmless_cut = timeout * 5 / 6;
  Fault cut = cut_around(1, 1, scenario, Cut::Manner::silent);
  cut.delay = timeout / 2 + random.up_to(timeout);
  cut.length = scenario.longest_harmless_cut - 100ms;
  scenario.faults = {cut, after_first_epoch(Kind::stop_launcher, 2, 4 * timeout)};
  return scenario;
}

/// Reports fill the sockets of a paused host, so that only probes show it to be there.
Scenario paused_host_under_losses(std::uint64_t seed) {
  Random random{seed + 1};
  Scenario scenario = job_of_pairs(seed, random);
  Fault losses = cut_around(1, 1, scenario, Cut::Manner::loses_packets);
  losses.length = 10 * timeout;
  scenario.faults = {losses, after_first_epoch(Kind::stop_launcher, 2, 10 * timeout),
                     after_first_epoch(Kind::crash, 0)};
  return scenario;
}

/// A launcher is killed or stopped in a cut that heals, and a process elsewhere crashes. A stranger
/// that never speaks may take the port of the dead.
Scenario crash_beside(Kind fate, std::uint64_t seed) {
  Random random{seed + 1};
  Scenario scenario = job_of_pairs(seed, random);
  scenario.has_taken_ports = true;
  scenario.usurpers_per_stranger = 1;
  Fault cut = cut_around(1, 1, scenario, Cut::Manner::silent);
  cut.length = harmless_cut() - random.up_to(harmless_cut() / 2);
  Fault blow = after_first_epoch(fate, 2, 5 * timeout);
  blow.delay = random.up_to(100ms);
  Fault crash = after_first_epoch(Kind::crash, 4);
  crash.delay = 200ms + random.up_to(*cut.length);
  scenario.faults = {cut, blow, crash};
  return scenario;
}

Scenario launcher_dies_in_a_cut(std::uint64_t seed) {
  return crash_beside(Kind::kill_launcher, seed);
}

Scenario launcher_stops_in_a_cut(std::uint64_t seed) {
  return crash_beside(Kind::stop_launcher, seed);
}

/// One loss among many hosts with a process each: of a process or a launcher, and of the lowest
/// host or another. In one run of three the lowest agent that is left is paused.
Scenario kill_among(int hosts, std::uint64_t seed) {
  std::vector<int> host_of_rank(hosts);
  std::iota(host_of_rank.begin(), host_of_rank.end(), 0);
  Scenario scenario = job_on(std::move(host_of_rank), seed);
  scenario.is_light = true;
  scenario.epochs = 3;
  scenario.most_messages_per_host = 50;
  const Rank victim = seed % 4 < 2 ? 0 : Random{seed + 1}.between(2, hosts - 1);
  scenario.faults = {after_first_epoch(seed % 2 == 0 ? Kind::crash : Kind::kill_launcher, victim)};
  if (seed % 3 == 0) {
    scenario.faults.push_back(after_first_epoch(Kind::stop_agent, victim == 0 ? 1 : 0, 4s));
    // Two deputies do its work, and the regroup waits for it.
    scenario.most_messages_per_host = 100;
  }
  return scenario;
}

/// The tree is deep, so that the root invites the witnesses to vote early.
Scenario faults_in_empty_epochs(std::uint64_t seed) {
  Random random{seed + 1};
  Scenario scenario = kill_among(random.between(18, 24), seed);
  scenario.most_messages_per_host.reset();
  scenario.epochs = 8;
  scenario.epochs_per_push = 5;
  scenario.faults.clear();
  const int votes = random.between(scenario.size(), 6 * scenario.size());
  for (int count = random.between(1, 2); count > 0; --count) {
    const Kind kind =
        random.pick({Kind::crash, Kind::kill_launcher, Kind::leave, Kind::freeze,
                     Kind::stop_launcher, Kind::power_loss, Kind::partition, Kind::dead_link});
    scenario.faults.push_back({.kind = kind,
                               .moment = random.pick({Moment::vote, Moment::done}),
                               .count = votes + random.between(0, scenario.size()),
                               .length = random.up_to(3 * timeout)});
  }
  return scenario;
}

/// A host loses power, or one link dies. Nobody is told before the timeout.
Scenario silence_among_100(std::uint64_t seed) {
  constexpr int hosts = 100;
  Scenario scenario = kill_among(hosts, seed);
  const Rank victim = *scenario.faults.front().victim;
  std::vector<int> sides(hosts);
  sides[victim] = -1;
  sides[1] = 1;
  scenario.faults = {seed % 2 == 0 ? after_first_epoch(Kind::power_loss, victim, 10 * timeout)
                                   : cut_between(sides, Cut::Manner::silent)};
  scenario.most_messages_per_host = 50;
  return scenario;
}

Scenario kill_among_200(std::uint64_t seed) {
  return kill_among(200, seed);
}

Scenario kill_among_1000(std::uint64_t seed) {
  return kill_among(1000, seed);
}

/// Up to `most_cut_off` hosts are cut off for good: the first, a run elsewhere, or a
/// scattering.
Scenario split_among(int hosts, int most_cut_off, std::uint64_t seed) {
  Random random{seed + 1};
  Scenario scenario = kill_among(hosts, seed);
  scenario.most_messages_per_host.reset();
  const int count = random.between(1, most_cut_off);
  const int first = seed % 3 == 0 ? 0 : random.below(hosts - count);
  std::vector<int> sides(hosts, 1);
  for (int host = first; host < first + count; ++host)
    sides[seed % 3 == 2 ? random.below(hosts) : host] = -1;
  scenario.faults = {cut_between(std::move(sides), Cut::Manner::silent)};
  return scenario;
}

Scenario split_among_100(std::uint64_t seed) {
  return split_among(100, 50, seed);
}

Scenario split_among_1000(std::uint64_t seed) {
  return split_among(1000, 500, seed);
}

/// A host dies or falls silent, while its neighbour and up to three leaders are paused.
Scenario loss_beside_paused_watchers(std::uint64_t seed) {
  constexpr int hosts = 40;
  Random random{seed + 1};
  Scenario scenario = kill_among(hosts, seed);
  scenario.most_messages_per_host.reset();
  const Rank victim = random.between(8, hosts - 5);
  const Kind kind = random.pick({Kind::crash, Kind::kill_launcher, Kind::power_loss});
  scenario.faults = {
      after_first_epoch(kind, victim, 10 * timeout),
      after_first_epoch(Kind::stop_agent, victim + random.pick({-1, 1}), 3 * timeout)};
  for (const Rank leader : {0, 1, 2}) {
    if (!random.one_in(3))
      scenario.faults.push_back(after_first_epoch(Kind::stop_agent, leader, 3 * timeout));
  }
  return scenario;
}

/// Up to three faults of any kind, in about the smallest job that has a leader.
Scenario faults_among_40(std::uint64_t seed) {
  Random random{seed + 1};
  Scenario scenario = kill_among(random.between(33, 40), seed);
  scenario.most_messages_per_host.reset();
  scenario.regrouping_percent = random.pick({0, 90, 100, 100});
  scenario.launchers_return = random.one_in(4);
  scenario.faults.clear();
  for (int count = random.between(1, 3); count > 0; --count) {
    const Kind kind =
        random.pick({Kind::crash, Kind::kill_launcher, Kind::end_launcher, Kind::leave,
                     Kind::stop_agent, Kind::stop_launcher, Kind::power_loss, Kind::partition,
                     Kind::dead_link, Kind::packet_loss});
    Fault fault{.kind = kind,
                .moment = scenario.faults.empty()
                              ? Moment::done
                              : random.pick({Moment::done, Moment::alarm, Moment::ballot}),
                .count = random.between(1, scenario.size()),
                .length = random.up_to(3 * timeout)};
    if ((kind == Kind::partition || kind == Kind::dead_link) && random.one_in(2))
      fault.length.reset();
    scenario.faults.push_back(fault);
  }
  return scenario;
}

/// A host is cut off, and within its timeout a second. That one dies, is cut off too, or is back
/// before its own timeout. A third is busy, so the second can't know the epoch to be done.
Scenario second_silent_host(std::uint64_t seed) {
  Random random{seed + 1};
  Scenario scenario = kill_among(random.between(5, 16), seed);
  scenario.most_messages_per_host.reset();
  scenario.tells_the_first_cut_alone = true;
  const int first = random.below(scenario.host_count);
  const int second = (first + random.between(1, scenario.host_count - 1)) % scenario.host_count;
  Rank busy = 0;
  while (busy == first || busy == second) ++busy;
  scenario.faults = {{.kind = Kind::stall, .victim = busy, .length = timeout * 5 / 4}};
  for (const int host : {first, second}) {
    std::vector<int> sides(scenario.host_count, 1);
    sides[host] = -1;
    scenario.faults.push_back(
        {.kind = Kind::partition, .delay = 1s, .victim = host, .side_of_host = std::move(sides)});
  }
  Fault& later = scenario.faults.back();
  later.delay += timeout / 2 + random.up_to(timeout / 4);
  later.kind = random.pick({Kind::partition, Kind::power_loss});
  later.length = random.pick({timeout * 2 / 3, 10 * timeout});
  return scenario;
}

/// Most hosts die, the leaders among them, and others take their ports.
Scenario most_die_among_40(std::uint64_t seed) {
  Random random{seed + 1};
  Scenario scenario = kill_among(40, seed);
  scenario.most_messages_per_host.reset();
  scenario.has_taken_ports = true;
  scenario.usurpers_per_stranger = random.pick({1, 4});
  const int survivors = random.between(2, 25);
  const int first = random.between(3, scenario.size() - survivors);
  scenario.faults.clear();
  for (Rank rank = 0; rank < scenario.size(); ++rank) {
    if (rank < first || rank >= first + survivors)
      scenario.faults.push_back(
          {.kind = Kind::kill_launcher, .moment = Moment::start, .delay = 50ms, .victim = rank});
  }
  scenario.faults.push_back({.kind = Kind::stall, .victim = first, .length = 1s});
  return scenario;
}

/// A few hosts have some dead links that come and go, and meanwhile a process is killed.
Scenario flaky_hosts_among_120(std::uint64_t seed) {
  constexpr int hosts = 120;
  Random random{seed + 1};
  Scenario scenario = kill_among(hosts, seed);
  scenario.most_messages_per_host.reset();
  scenario.faults = {{.kind = Kind::stall, .victim = 0, .length = 2 * timeout},
                     {.delay = random.up_to(2 * timeout), .victim = random.between(1, hosts - 1)}};
  for (int count = random.between(1, 4); count > 0; --count) {
    std::vector<int> sides(hosts);
    const int odds = random.pick({3, 10, 50});
    for (int& side : sides) side = random.one_in(odds) ? -1 : 0;
    sides[random.below(hosts)] = 1;
    scenario.faults.push_back({.kind = Kind::dead_link,
                               .delay = random.up_to(timeout),
                               .victim = 0,
                               .length = random.pick({random.up_to(timeout / 2), 3 * timeout}),
                               .side_of_host = std::move(sides)});
  }
  return scenario;
}

/// A spare has taken the seat of a launcher that then returns. The job stops for it only if it will
/// be admitted, which takes --state.
Scenario launcher_returns_to_a_full_job(std::uint64_t seed) {
  Scenario scenario = job_on({0, 1, 2}, seed);
  scenario.host_count = 4;
  scenario.spares = 1;
  scenario.has_spare_host = scenario.launchers_return = scenario.admits_early = true;
  scenario.faults = {
      after_first_epoch(Kind::power_loss, 2, 2 * timeout),
      {.kind = Kind::stall, .moment = Moment::new_generation, .victim = 0, .length = 2 * timeout}};
  return scenario;
}

/// The leader is cut off while its succession is accepted, so the others must adopt that. Host 2
/// has no place in it, and host 1 then loses the tie to a host whose farewell it can't have heard.
Scenario leader_is_cut_off_with_its_succession(std::uint64_t seed) {
  Scenario scenario = job_on({0, 1, 2}, seed);
  constexpr int last_vote = 4;
  scenario.faults = {after_first_epoch(Kind::crash, 2),
                     {.kind = Kind::partition,
                      .moment = Moment::ballot,
                      .count = last_vote,
                      .victim = 2,
                      .length = timeout * 3 / 2,
                      .side_of_host = {1, -1, -1},
                      .manner = Cut::Manner::resets},
                     {.kind = Kind::stop_agent,
                      .moment = Moment::ballot,
                      .count = last_vote,
                      .victim = 2,
                      .length = 3 * timeout}};
  return scenario;
}

/// The end that is to stay is paused as it leads the ballot. The other must not give itself up
/// while a ballot may yet keep it.
Scenario end_of_a_dead_link_stops_in_its_ballot(std::uint64_t seed) {
  Scenario scenario = job_on({0, 1, 2}, seed);
  Random random{seed + 1};
  scenario.faults = {random.one_in(2)
                         ? cut_between({1, -1, 0}, Cut::Manner::silent)
                         : after_first_epoch(Kind::freeze_machine, 1, timeout - random.up_to(50ms)),
                     {.kind = Kind::stop_launcher,
                      .moment = Moment::ballot,
                      .count = random.between(1, 4),
                      .victim = 0,
                      .length = 10 * timeout}};
  return scenario;
}

/// Only a leaver regroups, and the others go without a word. So an interim holds their seats beside
/// the heirs.
Scenario heirs_beside_an_unlisted_loss(std::uint64_t seed) {
  Scenario scenario = job_on({0, 1}, seed);
  scenario.host_count = 3;
  scenario.spares = 2;
  scenario.has_spare_host = true;
  scenario.faults = {after_first_epoch(Kind::stall, 0, 2s),
                     {.kind = Kind::notice, .delay = 500ms, .victim = 0},
                     {.kind = Kind::crash, .moment = Moment::failed, .victim = 1}};
  return scenario;
}

}  // namespace

std::map<std::string, Story> stories() {
  std::map<std::string, Story> by_name{
      {"silence-among-100", silence_among_100},
      {"kill-among-200", kill_among_200},
      {"kill-among-1000", kill_among_1000},
      {"split-among-100", split_among_100},
      {"split-among-1000", split_among_1000},
      {"loss-beside-paused-watchers", loss_beside_paused_watchers},
      {"faults-among-40", faults_among_40},
      {"faults-in-empty-epochs", faults_in_empty_epochs},
      {"most-die-among-40", most_die_among_40},
      {"flaky-hosts-among-120", flaky_hosts_among_120},
      {"second-silent-host", second_silent_host},
      {"sound-network", sound_network},
      {"cut-heals-in-time", cut_heals_in_time},
      {"losses-under-a-pause-limit", losses_under_a_pause_limit},
      {"pause-among-new-calls", pause_among_new_calls},
      {"cut-under-a-pause-limit", cut_under_a_pause_limit},
      {"one-way-firewall", one_way_firewall},
      {"crashes-in-a-glitch", crashes_in_a_glitch},
      {"launcher-dies-after-its-ranks-left", launcher_dies_after_its_ranks_left},
      {"leaver-behind-a-glitch", leaver_behind_a_glitch},
      {"crashes-beside-a-paused-majority", crashes_beside_a_paused_majority},
      {"faults-beside-a-paused-majority", faults_beside_a_paused_majority},
      {"pause-after-a-cut", pause_after_a_cut},
      {"minority-comes-back", minority_comes_back},
      {"cut-beside-a-slow-agent", cut_beside_a_slow_agent},
      {"choices-between-commits", choices_between_commits},
      {"only-replacements-are-left", only_replacements_are_left},
      {"launcher-returns-to-a-full-job", launcher_returns_to_a_full_job},
      {"leader-is-cut-off-with-its-succession", leader_is_cut_off_with_its_succession},
      {"end-of-a-dead-link-stops-in-its-ballot", end_of_a_dead_link_stops_in_its_ballot},
      {"heirs-beside-an-unlisted-loss", heirs_beside_an_unlisted_loss},
      {"ballots", ballots},
      {"troubled-ballots", troubled_ballots},
      {"paused-host-loses-its-connections", paused_host_loses_its_connections},
      {"paused-host-in-a-long-cut", paused_host_in_a_long_cut},
      {"paused-host-under-losses", paused_host_under_losses},
      {"launcher-dies-in-a-cut", launcher_dies_in_a_cut},
      {"launcher-stops-in-a-cut", launcher_stops_in_a_cut},
      {"silent-stranger", silent_stranger},
      {"cut-in-regroup-after-many-crashes", cut_in_regroup_after_many_crashes},
      {"dead-link-after-exits", dead_link_after_exits},
      {"dead-link-beside-sleepers", dead_link_beside_sleepers},
      {"dead-link-beside-late-sleepers", dead_link_beside_late_sleepers},
      {"dead-link-beside-random-sleepers", dead_link_beside_random_sleepers},
      {"dead-link-beside-newcomers", dead_link_beside_newcomers},
      {"two-dead-links-beside-sleepers", two_dead_links_beside_sleepers},
      {"one-way-cut-beside-a-sleeper", one_way_cut_beside_a_sleeper},
      {"split-heals-at-the-timeout", split_heals_at_the_timeout},
      {"wide-split-heals-at-the-timeout", wide_split_heals_at_the_timeout},
      {"one-way-split", one_way_split},
      {"leaver-without-successors", leaver_without_successors},
      {"restarted-host-with-taken-ports", restarted_host_with_taken_ports},
      {"ports-taken-before-the-closes", ports_taken_before_the_closes},
      {"cut-off-with-no-watch-left", cut_off_with_no_watch_left},
      {"crash-hidden-beside-a-dead-link", crash_hidden_beside_a_dead_link},
      {"crash-hidden-beside-a-sleeper", crash_hidden_beside_a_sleeper}};
  by_name.merge(traced_stories());
  by_name.merge(detour_stories());
  by_name.merge(open_bug_stories());
  return by_name;
}

}  // namespace relay::sim
