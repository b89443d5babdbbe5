// Stories that each pin the cause of one seed, since a seed alone drifts.
#include "stories.hpp"
#include "story_parts.hpp"

namespace relay::sim {
namespace {

using Kind = Fault::Kind;

/// One agent announces a crash to paused ones, and their acknowledgements put off its next look.
/// Before that comes, a firewall resets a connection on which the kernel has had an answer since.
Scenario reset_hides_an_answer(std::uint64_t seed) {
  Random random{seed + 1};
  Scenario scenario = job_on({0, 1, 2, 2}, seed);
  Fault cut = cut_between({0, 1, -1}, Cut::Manner::resets);
  cut.delay = keepalive_interval() * 3 / 2 + random.up_to(keepalive_interval() / 2);
  cut.length = harmless_cut() - random.up_to(300ms);
  scenario.faults = {after_first_epoch(Kind::stop_agent, 0, timeout * 2 / 3),
                     after_first_epoch(Kind::stop_agent, 1, timeout / 3),
                     after_first_epoch(Kind::crash, 2), cut};
  return scenario;
}

/// A link breaks, which only the paused agent could explain. An order to evict another host may lie
/// unread with that agent, and is granted when it wakes.
Scenario order_lies_with_a_paused_agent(std::uint64_t seed) {
  Scenario scenario = job_on({0, 0, 1, 1, 2, 2}, seed);
  scenario.spare_nodes = 2;
  scenario.faults = {{.kind = Kind::stop_agent, .victim = 2, .length = 2 * timeout},
                     {.kind = Kind::reset_link, .victim = 0},
                     {.kind = Kind::evict, .delay = 100ms, .victim = 4}};
  return scenario;
}

/// A link dies, and agents are paused within the ballot. That must cost only one of its ends.
Scenario pauses_in_the_ballot_on_a_dead_link(std::uint64_t seed) {
  Scenario scenario = job_on({0, 1, 2}, seed);
  Random random{seed + 1};
  const int side = random.pick({1, -1});
  Fault cut = cut_between({side, -side, 0}, Cut::Manner::silent);
  cut.is_one_way = random.one_in(2);
  if (random.one_in(2)) cut.length = timeout + random.up_to(300ms);
  scenario.faults = {cut};
  for (Rank rank = 0; rank < scenario.size(); ++rank) {
    if (random.one_in(3)) continue;
    scenario.faults.push_back({.kind = Kind::stop_agent,
                               .moment = Moment::ballot,
                               .count = random.between(1, 4),
                               .victim = rank,
                               .length = random.up_to(3 * timeout)});
  }
  return scenario;
}

/// Only host 1 has complained of a dead link, so host 2 proposes to name host 0, and is paused as
/// it does. Host 0 wakes, complains too, and is paused again. Host 1 now takes itself for the one
/// to go.
Scenario ballot_has_named_the_other_end(std::uint64_t seed) {
  Scenario scenario = job_on({0, 1, 2}, seed);
  Random random{seed + 1};
  const auto stop_in_the_ballot = [](Rank victim, int count, Duration length) {
    return Fault{.kind = Kind::stop_agent,
                 .moment = Moment::ballot,
                 .count = count,
                 .victim = victim,
                 .length = length};
  };
  Fault cut = cut_between({1, -1, 0}, Cut::Manner::silent);
  cut.length = 2 * timeout + random.up_to(timeout);
  Fault nap = after_first_epoch(Kind::stop_agent, 0, timeout / 4 + 3s + random.up_to(1s));
  nap.delay = timeout * 3 / 4;
  // So that host 2 leads.
  const Fault late_start{
      .kind = Kind::stop_agent, .moment = Moment::alarm, .delay = 150ms, .victim = 1, .length = 1s};
  scenario.faults = {cut, nap, late_start,
                     stop_in_the_ballot(0, random.between(2, 5), 10 * timeout),
                     stop_in_the_ballot(2, 3, 8 * timeout)};
  return scenario;
}

/// The end of a dead link that is named may be the one to see that decided, and can't tell the
/// other. A third host dies, after which the rest are a quorum only by that decision.
Scenario decision_stops_at_a_dead_link(std::uint64_t seed) {
  Scenario scenario = job_on({0, 1, 2, 3, 0}, seed);
  scenario.faults = {after_first_epoch(Kind::crash, 4),
                     {.kind = Kind::dead_link,
                      .moment = Moment::ballot,
                      .victim = 0,
                      .side_of_host = {1, -1, 0, 0}},
                     {.kind = Kind::kill_launcher,
                      .moment = Moment::ballot,
                      .count = Random{seed + 1}.between(5, 7),
                      .victim = 2}};
  return scenario;
}

/// The same, and the one that has the decision is paused before it sees that the other needs it.
Scenario decision_lies_with_a_paused_agent(std::uint64_t seed) {
  Scenario scenario = decision_stops_at_a_dead_link(seed);
  Random random{seed + 2};
  scenario.faults.push_back({.kind = Kind::stop_agent,
                             .moment = Moment::ballot,
                             .count = random.between(1, 10),
                             .delay = random.up_to(5ms),
                             .victim = 3,
                             .length = 3 * timeout});
  return scenario;
}

/// A link dies. Within its timeout one end is cut off with another host, which then dies unseen.
Scenario death_behind_a_second_cut(std::uint64_t seed) {
  Scenario scenario = job_on({0, 1, 2, 3, 4}, seed);
  scenario.faults = {
      {.kind = Kind::stall, .victim = 0, .length = timeout * 5 / 4},
      {.kind = Kind::dead_link, .delay = 1s, .side_of_host = {0, 0, 1, 0, -1}},
      {.kind = Kind::partition, .delay = timeout / 2, .side_of_host = {-1, -1, 1, 1, -1}},
      {.kind = Kind::kill_launcher, .delay = timeout / 2 + 200ms, .victim = 3}};
  return scenario;
}

/// No call can be made for good, so only TCP's own next try can end the silence of a cut.
Scenario cut_beside_refused_calls(std::uint64_t seed) {
  Random random{seed + 1};
  Scenario scenario = job_on({0, 1, 2}, seed);
  Fault cut = cut_between({1, 1, -1}, Cut::Manner::silent);
  cut.delay = random.up_to(timeout / 2);
  cut.length = harmless_cut() - random.up_to(timeout / 3);
  scenario.faults = {cut_between({1, 1, -1}, Cut::Manner::refuses_calls), cut,
                     after_first_epoch(Kind::stall, 0, 2 * timeout)};
  return scenario;
}

/// For --state. A working host is evicted, and as many others as there are copies fail before the
/// next commit.
Scenario eviction_before_failures(std::uint64_t seed) {
  Random random{seed + 1};
  Scenario scenario = job_on({0, 1, 2, 3, 4, 5}, seed);
  scenario.spare_nodes = 2;
  scenario.epochs = 6;
  scenario.faults = {after_first_epoch(Kind::evict_command, 5),
                     after_first_epoch(Kind::stall, 0, 1s)};
  for (const Rank rank : {1, 2}) {
    scenario.faults.push_back({.kind = random.pick({Kind::crash, Kind::kill_launcher}),
                               .moment = Moment::new_generation,
                               .count = random.between(1, 2),
                               .victim = rank});
  }
  return scenario;
}

/// The first of two hosts loses its lowest rank, and with it the tie of the next generation. It
/// decides that generation alone, and is lost for good between its proposal and its decision.
Scenario leader_is_lost_before_it_tells_the_succession(std::uint64_t seed) {
  Scenario scenario = job_on({0, 1, 0}, seed);
  constexpr int decision_on_the_succession = 6;
  scenario.faults = {after_first_epoch(Kind::crash, 0),
                     {.kind = Kind::kill_launcher,
                      .moment = Moment::ballot,
                      .count = decision_on_the_succession,
                      .victim = 2}};
  return scenario;
}

}  // namespace

std::map<std::string, Story> traced_stories() {
  return {{"reset-hides-an-answer", reset_hides_an_answer},
          {"order-lies-with-a-paused-agent", order_lies_with_a_paused_agent},
          {"pauses-in-the-ballot-on-a-dead-link", pauses_in_the_ballot_on_a_dead_link},
          {"death-behind-a-second-cut", death_behind_a_second_cut},
          {"ballot-has-named-the-other-end", ballot_has_named_the_other_end},
          {"decision-stops-at-a-dead-link", decision_stops_at_a_dead_link},
          {"decision-lies-with-a-paused-agent", decision_lies_with_a_paused_agent},
          {"cut-beside-refused-calls", cut_beside_refused_calls},
          {"eviction-before-failures", eviction_before_failures},
          {"leader-is-lost-before-it-tells-the-succession",
           leader_is_lost_before_it_tells_the_succession}};
}

}  // namespace relay::sim
