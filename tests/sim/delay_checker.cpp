#include "delay_checker.hpp"

#include <algorithm>
#include <set>

namespace relay::sim {
namespace {

constexpr Duration news_of_a_crash = 1s;
/// After the timeout.
constexpr Duration time_to_tell_a_cut = 2s;
/// The others give a paused agent time to report, and to lead.
constexpr Duration news_despite_a_paused_agent = 3s;
/// If most are paused, one that is to go first waits for them to vote.
constexpr Duration news_without_a_majority = 5s;
/// Each of the half dozen rounds of messages may wait for two retransmissions.
constexpr Duration news_under_loss = 6 * 600ms;
/// On a slow network: the reports, a ballot or two, and calls that were needed for those.
constexpr int round_trips_for_news = 16;
/// How far past its time a long wait may go unlogged, and a pause unpunished.
constexpr Duration pause_review = 3s;

class DelayChecker {
 public:
  DelayChecker(Stage& stage, const Cohort& cohort, const Troubles& troubles)
      : stage_(stage), cohort_(cohort), troubles_(troubles) {
    for (const MemberRecord& record : cohort_.records) {
      for (const Thread* const thread : {&record.body->application, &record.body->agent.thread}) {
        for (const Interval& pause : thread->pauses()) wakings_.insert(pause.end);
      }
    }
  }

  void check() {
    if (stage_.scenario.tells_the_first_cut_alone && cohort_.roster.generation == 0)
      check_news_of_the_first_cut();
    std::vector<bool> is_checked(cohort_.agents.size());
    for (Rank rank = 0; rank < cohort_.roster.size(); ++rank) {
      const MemberRecord& record = cohort_.records[rank];
      if (!record.body->application.pauses().empty()) continue;
      const bool is_first = record.verdict && !is_checked[record.agent];
      if (is_first || cohort_.roster.size() <= 256) check_news(rank);
      if (is_first) is_checked[record.agent] = true;
    }
    for (Rank rank = 0; rank < cohort_.roster.size(); ++rank) {
      const Thread& application = cohort_.body_of(rank).application;
      if (application.pauses().empty()) continue;
      check_news(rank);
      check_long_wait(rank);
    }
  }

 private:
  void check_news_of_the_first_cut() {
    const std::span<const Cut> cuts = stage_.paths.cuts();
    for (const MemberRecord& record : cohort_.records) {
      const auto isolates_it = [&](const Cut& cut) {
        return std::ranges::count(cut.side_of_host, cut.side_of_host[record.body->host]) == 1;
      };
      if (cuts.empty() || std::ranges::any_of(cuts, isolates_it)) continue;
      if (record.told_at > cuts.front().start + timeout + time_to_tell_a_cut)
        return stage_.report("P4", "a second cut held back the news of the first");
    }
  }

  /// Each new trouble starts the clock again, for as long as that kind of trouble may take.
  void check_news(Rank rank) {
    const MemberRecord& record = cohort_.records[rank];
    const Duration news_of_a_cut = timeout + time_to_tell_a_cut;
    for (const auto& [epoch, outcome] : record.outcomes) {
      const Time time = outcome.ended_at;
      if (time < record.told_at) continue;
      Time start = std::max({outcome.begun_at, record.body->application.resumed_at(time),
                             record.body->agent.thread.resumed_at(time), last_loss(record, time)});
      Duration allowed = news_of_a_crash;
      std::optional<Witnesses> witnesses;
      for (const AgentRecord& agent : cohort_.agents) {
        for (const Interval& pause : agent.body->thread.pauses()) {
          if (!pause.overlaps({cohort_.founded_at, time})) continue;
          allowed = news_despite_a_paused_agent;
          if (!witnesses) witnesses = witnesses_of(record);
          start = std::max(start, end_of_wait_for(agent, pause, *witnesses, record));
        }
      }
      if (witnesses) {
        if (!witnesses->are_a_quorum) allowed = news_without_a_majority;
        // What a paused agent has no room for, its kernel does not acknowledge.
        if (stage_.scenario.has_tiny_sockets()) allowed += keepalive_interval() * 5 / 2;
      }
      Time due = start + allowed;
      for (const Cut& cut : stage_.paths.cuts()) {
        if (stage_.scenario.has_a_third_for_each_path) {
          due = start + allowed + delay_of_a_detour;
          break;
        }
        if (cut.start > time || noticed_until(cut) < cohort_.founded_at - timeout) continue;
        const Time onset = std::max(cut.start, cohort_.founded_at);
        due = std::max(due, onset + news_of_a_cut + allowed - news_of_a_crash);
        const bool is_simple = stage_.paths.cuts().size() == 1 && cut.end == never &&
                               !record.body->agent.thread.was_paused_in({onset, time});
        if (is_simple) continue;
        const Time restart =
            has_a_sleeper_to_call(cut, time) ? std::max(start, onset) : last_end_during(cut, time);
        due = std::max(due, restart + news_of_a_cut + allowed);
      }
      if (time > due && !stage_.scenario.has_a_third_for_each_path)
        due = std::max(due, due_without_a_third(record.agent, time) + allowed);
      if (stage_.paths.was_lossy_by(time)) due += news_under_loss;
      due += round_trips_for_news * stage_.scenario.round_trip;
      if (time <= due) continue;
      return stage_.report("P4", "rank {} got the news {:.3f} s late", rank,
                           to_seconds(time - due));
    }
  }

  /// A dead path's timeout runs from when its last third failed, and it waits while only the paused
  /// could bridge it. Such a wait holds up only those who are on the side of the agent that waits.
  Time due_without_a_third(int teller, Time time) const {
    Time due = dawn;
    if (!stage_.scenario.has_detours() || stage_.paths.cuts().empty()) return due;
    for (int agent = 0; agent < std::ssize(cohort_.agents); ++agent) {
      const Time end = troubles_.end_of_wait_for_a_third(agent, time);
      if (end > due && !are_apart(agent, teller, end)) due = end;
      for (int other = 0; other < agent; ++other) {
        for (const Interval& outage : troubles_.gaps_between(agent, other)) {
          if (outage.start <= time && outage.start > stage_.paths.cuts().front().start)
            due = std::max(due, outage.start + timeout + time_to_tell_a_cut - news_of_a_crash);
        }
      }
    }
    return due;
  }

  bool are_apart(int agent, int other, Time time) const {
    return std::ranges::any_of(
        troubles_.outages_between(agent, other),
        [&](const Interval& outage) { return outage.start <= time && time <= outage.end; });
  }

  /// The close of an agent that ends before its connections are mended is lost, which makes that a
  /// silent death. Then the timeout runs from there.
  Time last_end_during(const Cut& cut, Time time) const {
    Time last{};
    for (const AgentRecord& agent : cohort_.agents) {
      const Time end = agent.body->ended_at;
      if (end > time || end < cut.start || cut.side_of_host[agent.body->host] == 0) continue;
      if (end <= mended_by(cut)) last = std::max(last, end);
    }
    return last;
  }

  /// An agent can't call while it is paused. So if a connection is gone for good, since it was
  /// reset or its other end has ended, that agent may need a timeout of its own to try.
  bool has_a_sleeper_to_call(const Cut& cut, Time time) const {
    bool has_a_sleeper = false;
    bool needs_a_call = cut.manner == Cut::Manner::resets;
    for (const AgentRecord& agent : cohort_.agents) {
      if (cut.side_of_host[agent.body->host] == 0) continue;
      has_a_sleeper |=
          agent.body->thread.was_paused_in({cut.start, std::min(time, mended_by(cut))});
      needs_a_call |= agent.body->ended_at <= time;
    }
    return has_a_sleeper && needs_a_call && stage_.scenario.excuses(Excuse::second_timeout);
  }

  /// By then every connection that it broke has been replaced.
  Time mended_by(const Cut& cut) const {
    if (cut.end == never) return never;
    return noticed_until(cut) + 2 * keepalive_interval() + 1s + 4 * stage_.scenario.round_trip;
  }

  /// What a cut did to a paused agent's connections comes to light when that wakes.
  Time noticed_until(const Cut& cut) const {
    Time end = cut.end;
    for (const AgentRecord& agent : cohort_.agents) {
      if (cut.end != never)
        end = std::max(end, agent.body->thread.resumed_at(cut.end + news_of_a_crash));
    }
    return end;
  }

  /// A crash is due from when it happened, and any other trouble from when it was first noticed.
  Time last_loss(const MemberRecord& told, Time time) const {
    std::optional<Time> last;
    const auto note = [&](Time loss) {
      if (loss <= time) last = std::max(last.value_or(loss), loss);
    };
    for (const MemberRecord& record : cohort_.records) {
      const Body& body = *record.body;
      if (body.has_crashed || body.agent.was_killed || record.verdict) {
        note(std::max(body.ended_at, body.agent.thread.resumed_at(body.ended_at)));
      }
      if (record.quit_at != never || troubles_.is_unfit(body, time)) {
        note(troubles_.first_alarm());
        note(body.ended_at);
      }
    }
    for (const AgentRecord& agent : cohort_.agents) {
      if (agent.body->was_killed || agent.body->must_leave || !stage_.paths.cuts().empty())
        note(agent.body->ended_at);
      for (const auto& [order, given_at] : agent.body->evictions)
        note(std::max(given_at, troubles_.first_alarm()));
      if (troubles_.has_passed_pause_limit(agent.body->thread, time)) note(troubles_.first_alarm());
    }
    for (const auto& link : cohort_.unmade_links) note(std::get<2>(link));
    if (last) return *last;
    return stage_.paths.cuts().empty() || told.verdict.value_or(Verdict{}).lost.empty()
               ? std::min(troubles_.first_alarm(), time)
               : dawn;
  }

  /// The agents that were running and within reach while a process waited for its news.
  struct Witnesses {
    bool are_a_quorum = false;
    Time first_alarm = never;
    /// All had voted for an epoch that none had done, or knew to be complete.
    bool are_in_doubt = false;
  };

  Witnesses witnesses_of(const MemberRecord& told) const {
    const Interval wait{cohort_.founded_at, told.told_at};
    Witnesses witnesses;
    std::optional<EpochByConveyor> possible;
    EpochByConveyor done;
    AgentSet running;
    AgentSet left;
    for (int agent = 0; agent < std::ssize(cohort_.agents); ++agent) {
      const AgentRecord& record = cohort_.agents[agent];
      if (record.body->had_died_by(wait.end) ||
          !troubles_.outages_between(agent, told.agent).empty())
        continue;
      if (record.body->thread.was_paused_in(wait) && agent != told.agent) continue;
      (record.body->left_at <= wait.end ? left : running).insert(agent);
      if (record.halted_at > wait.end) continue;
      witnesses.first_alarm = std::min(witnesses.first_alarm, record.halted_at);
      if (!possible) possible = record.reading.possible;
      lower_to(*possible, record.reading.possible);
      raise_to(done, record.reading.done);
      raise_to(done, record.reading.complete);
    }
    witnesses.are_a_quorum = troubles_.is_quorum(running, left);
    // Without a majority, an agent can't tell its own processes more than it knows itself.
    if (!witnesses.are_a_quorum) done = cohort_.agents[told.agent].reading.done;
    witnesses.are_in_doubt = possible && raise_to(done, *possible);
    return witnesses;
  }

  /// A paused agent may hold back what it alone could know: that an epoch was done, or that there
  /// was an exit on its node. Only an exit would explain a link that broke.
  Time end_of_wait_for(const AgentRecord& sleeper, const Interval& pause,
                       const Witnesses& witnesses, const MemberRecord& told) const {
    if (witnesses.are_in_doubt || pause.end <= witnesses.first_alarm) return pause.end;
    if (!witnesses.are_a_quorum && stage_.scenario.excuses(Excuse::paused_majority) &&
        needs_the_decision(sleeper, pause, told))
      return pause.end;
    if (!told.verdict) return pause.end;
    // The list may have only what came to light when the wait was over.
    Time end = pause.end;
    for (const Rank rank : told.verdict->lost.ranks()) {
      const Body& body = cohort_.body_of(rank);
      if (body.agent.had_died_by(std::min(pause.end, told.told_at))) return pause.start;
      const Interval hidden = body.ended_at > pause.end
                                  ? pause
                                  : Interval{body.ended_at, body.ended_at + news_of_a_crash};
      if ((body.agent.thread.was_paused_in(hidden) || goes_in_place_of(sleeper, rank)) &&
          stage_.scenario.excuses(Excuse::exit_under_a_paused_agent))
        continue;
      // The order lay unread with the sleeper.
      if (sleeper.body->was_given_an_order && body.agent.evicted_at >= pause.end &&
          body.agent.evicted_at != never && cohort_.decision &&
          cohort_.decision->removed.contains(cohort_.records[rank].agent))
        continue;
      // One that is still there can't be named before it has passed the pause limit.
      const Time limit_at = troubles_.passes_limit_at(body.application);
      if (body.ended_at <= told.told_at || limit_at > told.told_at) return pause.start;
      end = std::min(end, std::max(pause.start, limit_at));
    }
    return end;
  }

  /// Its host could not call the sleeper's, which alone can tell whether that was for an exit. Of
  /// the two ends, the one with notice then goes.
  bool goes_in_place_of(const AgentRecord& sleeper, Rank rank) const {
    const MemberRecord& named = cohort_.records[rank];
    return named.body->agent.has_notice &&
           std::ranges::any_of(cohort_.unmade_links, [&](const auto& link) {
             return cohort_.records[std::get<0>(link)].agent == named.agent &&
                    sleeper.ranks.contains(std::get<1>(link));
           });
  }

  /// Those that stay and are a quorum must hold one list, so it takes the votes of a quorum.
  /// That excuses a pause only if the sleeper was on the teller's side, the side was a quorum, and
  /// those of it that ran were none.
  bool needs_the_decision(const AgentRecord& sleeper, const Interval& pause,
                          const MemberRecord& told) const {
    const Time end = std::min(pause.end, told.told_at);
    const Interval wait{std::min(troubles_.first_alarm(), end), told.told_at};
    AgentSet side;
    AgentSet running;
    AgentSet left;
    for (int agent = 0; agent < std::ssize(cohort_.agents); ++agent) {
      const AgentRecord& record = cohort_.agents[agent];
      const auto has_begun = [&](const Interval& outage) { return outage.start <= end; };
      const bool is_named = !told.verdict || told.verdict->lost.includes(record.ranks);
      const bool was_cut_off =
          std::ranges::any_of(troubles_.outages_between(agent, told.agent), has_begun);
      if (record.body->left_at <= end) {
        // The farewell of one that may be out of the job may or may not lower the quorum.
        (troubles_.may_name_agent(agent, end) ? side : left).insert(agent);
      } else if (record.body->had_died_by(end) || (was_cut_off && is_named)) {
        if (&record == &sleeper) return false;
      } else {
        side.insert(agent);
        if (!was_cut_off && !record.body->thread.was_paused_in(wait)) running.insert(agent);
      }
    }
    return troubles_.is_quorum(side, left) && !troubles_.is_quorum(running, left);
  }

  /// The one that wakes may take over the watch, and starts its clock afresh.
  Time last_waking(Time time) const { return *std::prev(wakings_.lower_bound(time)); }

  /// P5: a long wait is logged, and the pause limit ends it.
  void check_long_wait(Rank sleeper) {
    if (!stage_.paths.cuts().empty() || troubles_.first_alarm() < cohort_.founded_at) return;
    const Body& body = cohort_.body_of(sleeper);
    Duration longest{};
    for (const MemberRecord& record : cohort_.records) {
      if (!record.body->application.pauses().empty() || !record.body->agent.thread.pauses().empty())
        continue;
      for (const auto& [epoch, outcome] : record.outcomes) {
        for (const Interval& pause : body.application.pauses()) {
          const Time end =
              std::min({outcome.ended_at, pause.end, body.ended_at, troubles_.first_alarm()});
          longest =
              std::max(longest, end - std::max({outcome.begun_at, pause.start, last_waking(end)}));
        }
      }
    }
    longest -= 4 * stage_.scenario.round_trip;
    if (longest > timeout + pause_review && !cohort_.was_wait_logged) {
      stage_.report("P5", "nobody logged a wait of {} s for rank {}", longest / 1s, sleeper);
    }
    if (stage_.scenario.pause_limit && longest > *stage_.scenario.pause_limit + pause_review) {
      stage_.report("P5", "rank {} was waited for {} s, past the pause limit", sleeper,
                    longest / 1s);
    }
  }

  Stage& stage_;
  const Cohort& cohort_;
  const Troubles& troubles_;
  std::set<Time> wakings_{Time{}};
};

}  // namespace

void check_delays(Stage& stage, const Cohort& cohort, const Troubles& troubles) {
  DelayChecker{stage, cohort, troubles}.check();
}

}  // namespace relay::sim
