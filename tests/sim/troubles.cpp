#include "troubles.hpp"

#include <algorithm>

#include "fake_network.hpp"

namespace relay::sim {
namespace {

/// Two cuts that are no further apart can hide every answer between them, and then count as one.
Duration keepalive_gap() {
  return keepalive_interval() * 6 / 5;
}

/// A pause is seen to begin at the last call before it, and to end at the first after it.
constexpr Duration pause_blur = 200ms;

Time later_by(Time time, Duration duration) {
  return time == never ? never : time + duration;
}

/// For a new agent and another to call each other.
constexpr Duration time_to_meet = 200ms;

/// A third is asked so often, and what it says is as old.
constexpr Duration age_of_a_sighting = 600ms;

std::vector<Interval> without(const std::vector<Interval>& spans, const Interval& gap) {
  std::vector<Interval> rest;
  for (const Interval& span : spans) {
    if (span.start < gap.start) rest.push_back({span.start, std::min(span.end, gap.start)});
    if (gap.end < span.end) rest.push_back({std::max(span.start, gap.end), span.end});
  }
  return rest;
}

/// One whose farewell has been heard is gone for the job, though it still waits for its children.
bool had_gone_by(const AgentBody& agent, Time time) {
  return std::min(agent.parted_at, agent.ended_at) < time;
}

}  // namespace

Troubles::Troubles(const Stage& stage, const Cohort& cohort, Choices choices)
    : stage_(stage),
      cohort_(cohort),
      may_choose_(choices == Choices::excuse && stage.scenario.spare_nodes > 0) {
  for (const AgentRecord& agent : cohort.agents) {
    first_alarm_ = std::min(first_alarm_, agent.halted_at);
    const Time death = agent.body->was_killed ? agent.body->ended_at : never;
    nameable_from_.push_back(std::min(death, passes_limit_at(agent.body->thread)));
    for (const auto& [order, given_at] : agent.body->evictions) {
      if (may_choose_) nameable_from_.back() = std::min(nameable_from_.back(), given_at);
    }
    // Two sides may both admit a newcomer, and it is no part of the one that it does not join.
    const auto is_new = [&](Rank rank) {
      return cohort.roster.previous_ranks[rank] == Roster::newcomer;
    };
    if (stage.scenario.allows_minority && cohort.roster.generation > 0 &&
        agent.entered_at == never && std::ranges::all_of(agent.ranks.ranks(), is_new)) {
      nameable_from_.back() = cohort.founded_at;
    }
  }
  const auto blame = [&](int agent, int other, Time time) {
    // Against the dead, there is no call to name the living.
    for (const auto& [end, other_end] : {std::pair{agent, other}, std::pair{other, agent}}) {
      if (had_gone_by(*cohort.agents[other_end].body, time) &&
          !had_gone_by(*cohort.agents[end].body, time))
        continue;
      nameable_from_[end] = std::min(nameable_from_[end], time);
    }
  };
  if (stage.paths.cuts().empty() && cohort.unmade_links.empty()) return;
  for (int agent = 0; agent < std::ssize(cohort.agents); ++agent) {
    for (int other = 0; other < agent; ++other) {
      for (const Interval& outage : outages_between(agent, other)) {
        const Time due = outage.start + std::min(harmless_cut(), shortened_cut());
        const bool may_wait = shortened_cut() == Duration::max() && outage.end != never;
        if (!may_wait || !awaits_a_sleeper(agent, other, {due - 1s, outage.end}))
          blame(agent, other, due);
      }
    }
  }
}

Time Troubles::nameable_from(Rank rank) const {
  const MemberRecord& record = cohort_.records[rank];
  return std::min({record.body->gone_at, nameable_from_[record.agent],
                   passes_limit_at(record.body->application), record.body->starved_at});
}

bool Troubles::is_behind_a_second_cut(const Body& body, int teller, const RankSet& named,
                                      Time time) const {
  if (!stage_.scenario.excuses(Excuse::second_cut)) return false;
  const std::span<const Cut> cuts = stage_.paths.cuts();
  const Time end = std::min(body.ended_at, body.agent.ended_at);
  return std::ranges::any_of(cuts, [&](const Cut& second) {
    const auto is_first = [&](const Cut& first) {
      const auto was_taken = [&](Rank rank) {
        return first.separates(body.host, cohort_.body_of(rank).host);
      };
      return first.start + 1s < second.start && std::ranges::any_of(named.ranks(), was_taken);
    };
    return second.separates(body.host, teller) && second.start <= end && end <= second.end &&
           time < second.start + timeout && std::ranges::any_of(cuts, is_first);
  });
}

bool Troubles::may_miss_farewell(int agent, int leaver) const {
  const AgentBody& one = *cohort_.agents[agent].body;
  const AgentBody& other = *cohort_.agents[leaver].body;
  const auto came_before = [&](const auto& order) { return order.second <= other.left_at; };
  const auto is_in_the_way = [&](const Cut& cut) {
    return cut.separates(one.host, other.host) && cut.start <= other.parted_at &&
           mended_at(cut.end, one, other) >= other.left_at - keepalive_gap();
  };
  return stage_.scenario.excuses(Excuse::missed_farewell) && one.evicted_at != never &&
         other.parted_at != never && std::ranges::any_of(one.evictions, came_before) &&
         std::ranges::any_of(stage_.paths.cuts(), is_in_the_way);
}

const AgentBody& Troubles::body_of(int third) const {
  const auto bridge = third - std::ssize(cohort_.agents);
  return bridge < 0 ? *cohort_.agents[third].body : *cohort_.bridges[bridge];
}

std::vector<Interval> Troubles::direct_outages(int agent, int other) const {
  const AgentBody& one = body_of(agent);
  const AgentBody& two = body_of(other);
  const bool is_signed =
      stage_.scenario.can_sign(one.host, two.host) && stage_.scenario.can_sign(two.host, one.host);
  std::vector<Interval> outages;
  for (const Cut& cut : stage_.paths.cuts()) {
    if (!cut.separates(one.host, two.host)) continue;
    Interval outage{cut.start, cut.end_between(one.host, two.host)};
    // A newcomer can get in by a third, and then has no connection that could carry on.
    const Time met_at = std::max(one.started_at, two.started_at);
    if (stage_.scenario.has_detours() && cut.manner == Cut::Manner::refuses_calls &&
        met_at > dawn && cut.start <= met_at + stage_.scenario.round_trip * 3 + time_to_meet &&
        met_at < outage.end) {
      outage.start = std::max(outage.start, met_at);
    } else if (!cut.stops_connections()) {
      continue;
    }
    if (cut.manner == Cut::Manner::resets && !is_signed &&
        stage_.scenario.excuses(Excuse::reset_beside_a_pause))
      outage.end = mended_at(outage.end, one, two);
    // The packets just before it, and just after, may be among those that are lost.
    if (stage_.paths.is_lossy(one.host, two.host, outage.start)) outage.start -= keepalive_gap();
    for (const Duration delay : {0ms, 600ms, 1200ms}) {
      if (!stage_.paths.is_lossy(one.host, two.host, later_by(outage.end, delay))) continue;
      outage.end += delay + keepalive_gap();
      break;
    }
    if (!outages.empty() && outage.start - keepalive_gap() <= outages.back().end) {
      outages.back().end = std::max(outages.back().end, outage.end);
    } else {
      outages.push_back(outage);
    }
  }
  return outages;
}

std::vector<Interval> Troubles::spans_between(int agent, int third, int other) const {
  const AgentBody& body = body_of(third);
  const auto is_new = [&](Rank rank) {
    return cohort_.roster.previous_ranks[rank] == Roster::newcomer;
  };
  const bool has_just_come = cohort_.roster.generation > 0 && third < std::ssize(cohort_.agents) &&
                             std::ranges::all_of(cohort_.agents[third].ranks.ranks(), is_new);
  std::vector<Interval> spans{
      {has_just_come ? cohort_.founded_at : Time{}, std::min(body.left_at, body.ended_at)}};
  for (const int end : {agent, other}) {
    for (const Interval& outage : direct_outages(end, third)) spans = without(spans, outage);
  }
  return spans;
}

std::vector<Interval> Troubles::without_the_bridged(std::vector<Interval> outages, int agent,
                                                    int other) const {
  const auto may_be_bridged = [&](const Cut& cut) {
    return cut.separates(cohort_.agents[agent].body->host, cohort_.agents[other].body->host) &&
           (cut.spares_any_host() || !cut.early_ends.empty() || !cut.stops_connections());
  };
  if (outages.empty() || !stage_.scenario.has_detours() ||
      std::ranges::none_of(stage_.paths.cuts(), may_be_bridged))
    return outages;
  // The third may have to call both ends again, and then be found.
  const Duration shortest_bridge = 2 * keepalive_gap() + 6 * stage_.scenario.round_trip;
  for (int third = 0; third < count_thirds() && !outages.empty(); ++third) {
    if (third == agent || third == other) continue;
    std::vector<Interval> spans = spans_between(agent, third, other);
    for (const Interval& pause : body_of(third).thread.pauses()) spans = without(spans, pause);
    for (const Interval& span : spans) {
      if (span.end - shortest_bridge >= span.start)
        outages = without(outages, {span.start, later_by(span.end, -age_of_a_sighting)});
    }
  }
  return outages;
}

bool Troubles::awaits_a_sleeper(int agent, int other, const Interval& wait) const {
  if (!stage_.scenario.has_detours()) return false;
  const auto covers = [](const Interval& inner) {
    return [inner](const Interval& span) {
      return span.start <= inner.start && inner.end <= span.end;
    };
  };
  bool could_any = false;
  for (int third = 0; third < count_thirds(); ++third) {
    const AgentBody& body = body_of(third);
    if (third == agent || third == other || had_gone_by(body, wait.start)) continue;
    if (std::ranges::none_of(body.thread.pauses(), covers(wait))) return false;
    could_any |= body.evictions.empty() && !has_passed_pause_limit(body.thread, wait.end) &&
                 std::ranges::any_of(spans_between(agent, third, other),
                                     covers({wait.start - timeout, later_by(wait.end, timeout)}));
  }
  return could_any;
}

Time Troubles::end_of_wait_for_a_third(int agent, Time time) const {
  if (!stage_.scenario.has_detours()) return dawn;
  std::vector<int> thirds;
  std::optional<Time> due;
  for (int other = 0; other < count_thirds(); ++other) {
    if (other == agent) continue;
    if (other >= std::ssize(cohort_.agents)) {
      if (direct_outages(agent, other).empty()) thirds.push_back(other);
      continue;
    }
    const std::vector<Interval> outages = outages_between(agent, other);
    const auto found =
        std::ranges::find_if(outages, [&](const Interval& outage) { return outage.start <= time; });
    if (found == outages.end() || found->end < time) thirds.push_back(other);
    if (found != outages.end()) due = std::min(due.value_or(never), found->start + harmless_cut());
  }
  if (!due) return dawn;
  Time last = dawn;
  for (const int sleeper : thirds) {
    const AgentBody& body = body_of(sleeper);
    for (const Interval& pause : body.thread.pauses()) {
      const Time end = std::min({pause.end, body.ended_at, time});
      const auto runs = [&](int third) {
        const AgentBody& one = body_of(third);
        return std::min(one.left_at, one.ended_at) >= end &&
               !one.thread.was_paused_in({end - 1ns, end - 1ns});
      };
      if (pause.start < end && end > *due && std::ranges::none_of(thirds, runs))
        last = std::max(last, end);
    }
  }
  return last;
}

std::vector<Interval> Troubles::outages_between(int agent, int other) const {
  std::vector<Interval> outages = gaps_between(agent, other);
  std::erase_if(outages, [&](const Interval& outage) {
    return outage.end <=
               outage.start + std::min(stage_.scenario.longest_harmless_cut, shortened_cut()) ||
           outage.end < cohort_.founded_at - timeout;
  });
  for (const auto& [rank, peer, time] : cohort_.unmade_links) {
    const auto ends = std::minmax(cohort_.records[rank].agent, cohort_.records[peer].agent);
    if (agent != other && ends == std::minmax(agent, other))
      outages.push_back({time - timeout, never});
  }
  return outages;
}

Duration Troubles::shortened_cut() const {
  const Scenario& scenario = stage_.scenario;
  if (scenario.short_timeout == 0s || !may_choose_) return Duration::max();
  return scenario.short_timeout * 3 / 8;
}

Time Troubles::mended_at(Time time, const AgentBody& one, const AgentBody& other) const {
  for (Time before{}; time != never && std::exchange(before, time) != time;) {
    const Time soon = time + keepalive_gap();
    time = std::max({time, one.thread.resumed_at(soon), other.thread.resumed_at(soon)});
    for (const Cut& cut : stage_.paths.cuts()) {
      if (cut.manner == Cut::Manner::loses_packets || cut.start > soon) continue;
      if (cut.separates(one.host, other.host)) time = std::max(time, cut.end);
    }
  }
  return time;
}

const Cut* Troubles::sole_cut(Time time) const {
  const std::span<const Cut> cuts = stage_.paths.cuts();
  if (cuts.empty() || (cuts.size() > 1 && cuts[1].start <= time)) return nullptr;
  const Cut& cut = cuts.front();
  const bool is_sole = cut.end == never && cut.stops_connections() && cut.start <= time &&
                       cut.start >= cohort_.founded_at && cohort_.unmade_links.empty() &&
                       !stage_.scenario.pause_limit;
  return is_sole ? &cut : nullptr;
}

bool Troubles::is_quorum(const AgentSet& voters, const AgentSet& left) const {
  int margin = 0;
  std::optional<bool> has_lowest;
  for (int agent = 0; agent < std::ssize(cohort_.agents); ++agent) {
    if (left.contains(agent)) continue;
    margin += (voters.contains(agent) ? 1 : -1) * cohort_.agents[agent].nodes;
    if (!has_lowest) has_lowest = voters.contains(agent);
  }
  return margin > 0 || (margin == 0 && has_lowest.value_or(false));
}

Time Troubles::passes_limit_at(const Thread& thread) const {
  const std::optional<Duration> limit = stage_.scenario.pause_limit;
  Interval whole{};
  for (const Interval& pause : thread.pauses()) {
    // It may have had no turn in between.
    whole = {pause.start <= whole.end + pause_blur ? whole.start : pause.start, pause.end};
    if (!limit || whole.end < cohort_.founded_at) continue;
    if (whole.end - whole.start >= *limit - pause_blur) return whole.start + *limit - pause_blur;
  }
  return never;
}

}  // namespace relay::sim
