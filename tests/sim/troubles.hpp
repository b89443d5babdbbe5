// What really befell one generation, which is what its processes' conclusions are held against. It
// is worked out from the faults alone, and uses nothing of the agents' own reasoning.
#pragma once

#include <vector>

#include "cohort.hpp"

namespace relay::sim {

/// Agents go by their places in the cohort.
class Troubles {
 public:
  /// Whether an eviction or the short timeout is reason enough to name a host.
  enum class Choices { excuse, excuse_nothing };

  Troubles(const Stage& stage, const Cohort& cohort, Choices choices = Choices::excuse);

  /// The contract's one rule: by then the agent had died, or been one end of a connection that may
  /// have been silent or broken for the timeout. Or else it had passed the pause limit.
  bool may_name_agent(int agent, Time time) const { return nameable_from_[agent] <= time; }
  /// The same for a process, which may also have gone, or passed the limit by itself.
  bool may_name(Rank rank, Time time) const { return nameable_from(rank) <= time; }
  Time nameable_from(Rank rank) const;
  Time passes_limit_at(const Thread& thread) const;
  bool has_passed_pause_limit(const Thread& thread, Time time) const {
    return passes_limit_at(thread) <= time;
  }

  /// Whether it may be named alone, although it runs: for a pause, or for want of memory.
  bool is_unfit(const Body& body, Time time) const {
    return has_passed_pause_limit(body.application, time) || body.starved_at <= time;
  }

  /// Whether a cut hid that process's end, which had not lasted the timeout by then, and began well
  /// after another that took some of the `named`.
  bool is_behind_a_second_cut(const Body& body, int teller, const RankSet& named, Time time) const;
  /// An eviction ends every wait for a host. So a cut of any length can keep a farewell from it.
  bool may_miss_farewell(int agent, int leaver) const;

  /// The times in which two agents' connections were down, and no third that ran could bridge them,
  /// unless that was well within the timeout.
  std::vector<Interval> outages_between(int agent, int other) const;
  /// The same, however short.
  std::vector<Interval> gaps_between(int agent, int other) const {
    return without_the_bridged(direct_outages(agent, other), agent, other);
  }
  /// If by then that agent had a dead path, and all whom it could ask about it were paused: when
  /// the first of them woke or died. Otherwise dawn.
  Time end_of_wait_for_a_third(int agent, Time time) const;
  /// The only cut that there was by then, if it is for good, began in this generation, and nothing
  /// else could have a live agent named. Otherwise null.
  const Cut* sole_cut(Time time) const;

  /// More than half of the other nodes that have not left, or half with the lowest.
  bool is_quorum(const AgentSet& voters, const AgentSet& left) const;

  /// When an agent first halted its ledgers.
  Time first_alarm() const { return first_alarm_; }

 private:
  /// However short.
  std::vector<Interval> direct_outages(int agent, int other) const;
  /// Thirds go by their places too, and the cohort's bridges come after its agents.
  int count_thirds() const { return std::ssize(cohort_.agents) + std::ssize(cohort_.bridges); }
  const AgentBody& body_of(int third) const;
  /// The times in which that third reached both, and was there to be asked.
  std::vector<Interval> spans_between(int agent, int third, int other) const;
  std::vector<Interval> without_the_bridged(std::vector<Interval> outages, int agent,
                                            int other) const;
  /// All that time a paused third could have bridged the two, and no other ran.
  bool awaits_a_sleeper(int agent, int other, const Interval& wait) const;
  /// The longest harmless cut, if the shorter timeout may apply.
  Duration shortened_cut() const;
  /// A plain connection that was reset stays broken while either end is paused, or calls are
  /// refused.
  Time mended_at(Time time, const AgentBody& one, const AgentBody& other) const;

  const Stage& stage_;
  const Cohort& cohort_;
  const bool may_choose_;
  std::vector<Time> nameable_from_;
  Time first_alarm_ = never;
};

}  // namespace relay::sim
