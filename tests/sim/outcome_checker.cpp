#include "outcome_checker.hpp"

#include <fmt/ranges.h>

#include <algorithm>

#include "delay_checker.hpp"

namespace relay::sim {
namespace {

/// A process that failed an epoch. An agent tells all of its own alike, so one speaks for them.
struct Told {
  Rank rank;
  const MemberRecord& record;

  const RankSet& named() const { return record.verdict->lost; }
  Reason reason() const { return record.verdict->cause.reason; }
  Time time() const { return record.told_at; }
};

class OutcomeChecker {
 public:
  OutcomeChecker(Stage& stage, const Cohort& cohort, const Troubles& troubles)
      : stage_(stage), cohort_(cohort), troubles_(troubles) {}

  void check(const std::list<Cohort>& cohorts) {
    std::vector<Told> speakers;
    std::vector<const Verdict*> last_verdicts(cohort_.agents.size());
    for (Rank rank = 0; rank < cohort_.roster.size(); ++rank) {
      const MemberRecord& record = cohort_.records[rank];
      if (!record.verdict) continue;
      const Told told{rank, record};
      check_reason(told);
      const Verdict* const last = std::exchange(last_verdicts[record.agent], &*record.verdict);
      if (last == nullptr || last->lost != told.named()) speakers.push_back(told);
    }
    for (const Told& told : speakers) {
      check_none_healthy(told);
      check_all_named(told);
      check_against_sole_cut(told);
    }
    check_same_list(speakers);
    for (const Cohort& next : cohorts) {
      if (next.roster.previous_id == cohort_.roster.id) check_same_verdict(next.roster);
    }
    for (const auto& [epoch, delivery] : cohort_.deliveries) {
      check_same_outcome(epoch);
      for (const Cohort& next : cohorts) {
        if (next.roster.previous_id == cohort_.roster.id) check_same_outcome(epoch, next.roster);
      }
    }
  }

 private:
  /// P4 and P5: a failure has a cause, and only those that are named are told `excluded`.
  void check_reason(const Told& told) {
    const Reason reason = told.record.verdict->cause.reason;
    if (reason == Reason::aborted &&
        (cohort_.aborted_at <= told.time() || is_starved_out(told.time())))
      return;
    const bool is_excluded = told.named().contains(told.rank);
    if (told.named().empty()) {
      if (reason == Reason::broken_link && has_a_link_broken(told.time())) return;
      if (reason == Reason::regrouping && was_regroup_wanted(told.time())) return;
      // A real process would fail an interim in any case, and have its seats in the list.
      if (reason == Reason::lost && has_lost_a_waiting_node(told.time())) return;
      stage_.report("P5", "rank {} failed although nobody was lost", told.rank);
    } else if (reason != (is_excluded ? Reason::excluded : Reason::lost)) {
      stage_.report("P4", "rank {} is given the reason {}", told.rank, to_string(reason));
    }
  }

  /// A shortage aborts a job only if it strikes all that are left.
  bool is_starved_out(Time time) const {
    int starved = 0;
    int nameable = 0;
    for (Rank rank = 0; rank < cohort_.roster.size(); ++rank) {
      starved += cohort_.body_of(rank).starved_at <= time ? 1 : 0;
      nameable += troubles_.may_name(rank, time) ? 1 : 0;
    }
    return starved > 0 && nameable == cohort_.roster.size();
  }

  bool was_regroup_wanted(Time time) const {
    return cohort_.was_failed_for_a_regroup || cohort_.removal_requested_at <= time ||
           std::ranges::any_of(cohort_.agents,
                               [](const AgentRecord& agent) { return agent.body->has_notice; });
  }

  /// One that is in an interim only for an applicant, and so has no rank to be named by.
  bool has_lost_a_waiting_node(Time time) const {
    if (!cohort_.roster.interim) return false;
    for (int agent = 0; agent < std::ssize(cohort_.agents); ++agent) {
      const AgentRecord& record = cohort_.agents[agent];
      if (record.ranks.empty() &&
          (troubles_.may_name_agent(agent, time) || record.body->left_at <= time))
        return true;
    }
    return false;
  }

  /// Between two live processes. One that lets go of its conveyor and is paused breaks its links.
  bool has_a_link_broken(Time time) const {
    const auto is_within_a_host = [&](const auto& link) {
      return cohort_.records[std::get<0>(link)].agent == cohort_.records[std::get<1>(link)].agent;
    };
    const auto is_recent = [&](Time reset) { return cohort_.founded_at <= reset && reset <= time; };
    return std::ranges::any_of(cohort_.unmade_links, is_within_a_host) ||
           std::ranges::any_of(cohort_.records, [&](const MemberRecord& record) {
             const Body& body = *record.body;
             return std::ranges::any_of(body.link_resets, is_recent) ||
                    (record.quit_at <= time && body.ended_at > troubles_.first_alarm());
           });
  }

  /// Accuracy. And no cut runs through a host, so it is no excuse for naming a neighbour alone.
  void check_none_healthy(const Told& told) {
    for (const Rank rank : told.named().ranks()) {
      const MemberRecord& named = cohort_.records[rank];
      if (!troubles_.may_name(rank, told.time())) {
        return stage_.report("Accuracy", "rank {} names rank {}, which is healthy", told.rank,
                             rank);
      }
      if (named.agent == told.record.agent && !told.named().contains(told.rank) &&
          named.body->gone_at > told.time() && !troubles_.is_unfit(*named.body, told.time())) {
        return stage_.report("Accuracy", "rank {} names rank {}, which runs on its own host",
                             told.rank, rank);
      }
      if (has_left_after_the_same_epoch(named, told) &&
          !troubles_.may_name_agent(named.agent, told.time()) &&
          !troubles_.may_miss_farewell(told.record.agent, named.agent)) {
        return stage_.report("Accuracy", "rank {} names rank {}, which left in good order",
                             told.rank, rank);
      }
    }
  }

  bool has_left_after_the_same_epoch(const MemberRecord& named, const Told& told) const {
    const Body& body = *named.body;
    // One that is excluded may learn only who is in the next generation.
    if (body.has_crashed || body.ended_at > told.time() || told.named().contains(told.rank) ||
        troubles_.is_unfit(body, told.time())) {
      return false;
    }
    return std::ranges::any_of(told.record.outcomes, [&](const auto& entry) {
      return entry.second.status == Status::failed && named.outcomes.contains(entry.first);
    });
  }

  /// P4: no list is drawn before the first alarm, so whoever was lost by then is on it. A paused
  /// agent may hold back news of exits on its own node, unless it woke before that alarm.
  void check_all_named(const Told& told) {
    if (has_lost_agent(told) || (told.named().contains(told.rank) && !stays(told))) return;
    const Time alarm = troubles_.first_alarm();
    for (Rank rank = 0; rank < cohort_.roster.size(); ++rank) {
      const Body& body = cohort_.body_of(rank);
      if (told.named().contains(rank)) continue;
      const bool has_crashed = body.has_crashed && body.ended_at < alarm &&
                               !body.agent.thread.was_paused_in({alarm, told.time()});
      const bool is_orphaned = body.agent.had_died_by(alarm) && body.gone_at > body.agent.ended_at;
      if ((has_crashed || is_orphaned) &&
          !troubles_.is_behind_a_second_cut(body, told.record.body->host, told.named(),
                                            told.time())) {
        return stage_.report("P4", "rank {} does not name rank {}, which was lost", told.rank,
                             rank);
      }
    }
  }

  /// Accuracy and P4: one cut costs hosts of one side only. Each side of a partition names just the
  /// other, and a dead link has one end named.
  void check_against_sole_cut(const Told& told) {
    const Cut* const cut = troubles_.sole_cut(told.time());
    if (cut == nullptr || has_lost_agent(told)) return;
    const bool is_partition = std::ranges::count(cut->side_of_host, 0) == 0 && !cut->is_one_way;
    const int own_side = cut->side_of_host[told.record.body->host];
    std::optional<int> named_side;
    if (is_partition) named_side = -own_side;
    for (Rank rank = 0; rank < cohort_.roster.size(); ++rank) {
      const Body& body = cohort_.body_of(rank);
      const int side = cut->side_of_host[body.host];
      if (!told.named().contains(rank)) {
        if (!is_partition || side == own_side || body.gone_at <= told.time() ||
            cut->start > troubles_.first_alarm())
          continue;
        return stage_.report("P4", "rank {} does not name rank {}, across the cut", told.rank,
                             rank);
      }
      if (body.gone_at <= told.time() || body.agent.had_died_by(told.time())) continue;
      if (troubles_.is_unfit(body, told.time()) || !body.agent.evictions.empty()) continue;
      if (side != named_side.value_or(side)) {
        return stage_.report("Accuracy", "rank {} names {}, more than the cut calls for", told.rank,
                             told.named().ranks());
      }
      named_side = side;
    }
  }

  /// P4: while a majority of the nodes is running, all that stay get one list.
  void check_same_list(const std::vector<Told>& speakers) {
    const Told* model = nullptr;
    for (const Told& told : speakers) {
      if (!stays(told) || !has_majority(told, /*must_run=*/true)) continue;
      if (model == nullptr) model = &told;
      if (told.named() == model->named()) continue;
      return stage_.report("P4", "rank {} names {}, but rank {} names {}", model->rank,
                           model->named().ranks(), told.rank, told.named().ranks());
    }
  }

  /// P4: those that go on together hold one list and one reason, whatever has happened.
  void check_same_verdict(const Roster& next) {
    std::optional<Told> model;
    for (const Rank rank : cohort_.ranks_of(next.members).ranks()) {
      if (!cohort_.records[rank].verdict) continue;
      const Told told{rank, cohort_.records[rank]};
      if (!model) model.emplace(told);
      if (told.named() == model->named() && told.reason() == model->reason()) continue;
      return stage_.report("P4", "rank {} goes on with {} {}, and rank {} with {} {}", model->rank,
                           to_string(model->reason()), model->named().ranks(), rank,
                           to_string(told.reason()), told.named().ranks());
    }
  }

  /// P6: `done` and `failed` meet only if one of the two is out of the job.
  void check_same_outcome(EpochId epoch) {
    std::map<int, Rank> done;
    std::map<int, Rank> failed;
    for (Rank rank = 0; rank < cohort_.roster.size(); ++rank) {
      const MemberRecord& record = cohort_.records[rank];
      const auto found = record.outcomes.find(epoch);
      if (found == record.outcomes.end() || (record.verdict && has_lost_agent({rank, record})))
        continue;
      (found->second.status == Status::done ? done : failed).emplace(record.agent, rank);
    }
    if (done.empty()) return;
    for (const auto& [agent, rank] : failed) {
      const Told told{rank, cohort_.records[rank]};
      if (!stays(told) || !has_majority(told, /*must_run=*/false)) continue;
      for (const auto& [other_agent, other] : done) {
        if (told.named().contains(other) && troubles_.may_name_agent(other_agent, told.time()))
          continue;
        return report_split(other, rank, epoch);
      }
    }
  }

  /// P6: those that go on together agree, whatever has happened.
  void check_same_outcome(EpochId epoch, const Roster& next) {
    std::optional<Rank> done;
    std::optional<Rank> failed;
    for (const Rank rank : cohort_.ranks_of(next.members).ranks()) {
      const auto& outcomes = cohort_.records[rank].outcomes;
      if (!outcomes.contains(epoch)) continue;
      (outcomes.at(epoch).status == Status::done ? done : failed) = rank;
    }
    if (done && failed) report_split(*done, *failed, epoch);
  }

  void report_split(Rank done, Rank failed, EpochId epoch) {
    stage_.report("P6", "rank {} got done and rank {} failed, in epoch {} of conveyor {}", done,
                  failed, epoch.epoch, epoch.conveyor);
  }

  bool has_lost_agent(const Told& told) const {
    return told.record.body->agent.had_died_by(told.time());
  }

  /// Unless its node was rightly named, in its own list or in the one that was decided.
  bool stays(const Told& told) const {
    const int agent = told.record.agent;
    const bool is_named = told.named().contains(told.rank) ||
                          (cohort_.decision && cohort_.decision->named.contains(agent));
    return !is_named || !troubles_.may_name_agent(agent, never - 1ns);
  }

  /// Whether its agent had a quorum within reach, all the way from the first alarm to its news.
  bool has_majority(const Told& told, bool must_run) const {
    const Interval wait{troubles_.first_alarm(), told.time()};
    AgentSet voters;
    AgentSet left;
    for (int agent = 0; agent < std::ssize(cohort_.agents); ++agent) {
      const AgentBody& body = *cohort_.agents[agent].body;
      const auto is_in_the_way = [&](const Interval& outage) { return outage.start <= wait.end; };
      if (body.had_died_by(wait.end) || (must_run && body.thread.was_paused_in(wait)) ||
          troubles_.has_passed_pause_limit(body.thread, wait.end) ||
          troubles_.may_miss_farewell(told.record.agent, agent) ||
          std::ranges::any_of(troubles_.outages_between(agent, told.record.agent), is_in_the_way)) {
        continue;
      }
      const bool is_named = troubles_.may_name_agent(agent, wait.end) &&
                            told.named().includes(cohort_.agents[agent].ranks);
      if (!is_named) (body.left_at <= wait.end ? left : voters).insert(agent);
    }
    return troubles_.is_quorum(voters, left);
  }

  Stage& stage_;
  const Cohort& cohort_;
  const Troubles& troubles_;
};

}  // namespace

void check_outcomes(Stage& stage, const Cohort& cohort, const Troubles& troubles,
                    const std::list<Cohort>& cohorts) {
  OutcomeChecker{stage, cohort, troubles}.check(cohorts);
  check_delays(stage, cohort, troubles);
}

}  // namespace relay::sim
