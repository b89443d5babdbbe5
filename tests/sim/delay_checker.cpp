#include "delay_checker.hpp"

#include <algorithm>

namespace relay::sim {
namespace {

constexpr Duration news_of_a_crash = 1s;
/// The others give a paused agent time to report, and to lead.
constexpr Duration news_despite_a_paused_agent = 3s;
constexpr Duration news_of_a_cut = timeout + 2s;
/// How far past its time a long wait may go unlogged, and a pause unpunished.
constexpr Duration pause_review = 3s;

class DelayChecker {
 public:
  DelayChecker(Stage& stage, const Cohort& cohort, const Troubles& troubles)
      : stage_(stage), cohort_(cohort), troubles_(troubles) {}

  void check() {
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
  /// Each new trouble starts the clock again, for as long as that kind of trouble may take.
  void check_news(Rank rank) {
    const MemberRecord& record = cohort_.records[rank];
    for (const auto& [epoch, outcome] : record.outcomes) {
      const Time time = outcome.ended_at;
      if (time < record.told_at) continue;
      Time start = std::max({outcome.begun_at, record.body->application.resumed_at(time),
                             record.body->agent.thread.resumed_at(time), last_loss(record, time)});
      Duration allowed = news_of_a_crash;
      for (const AgentRecord& agent : cohort_.agents) {
        for (const Interval& pause : agent.body->thread.pauses()) {
          if (!pause.overlaps({cohort_.founded_at, time})) continue;
          allowed = news_despite_a_paused_agent;
          start = std::max(start, may_wait_for(agent, record) ? pause.end : pause.start);
        }
      }
      Time due = start + allowed;
      for (const Cut& cut : stage_.paths.cuts()) {
        if (cut.start > time || cut.end < troubles_.first_alarm() - news_of_a_cut) continue;
        const Time onset = std::max(cut.start, cohort_.founded_at);
        due = std::max(due, onset + news_of_a_cut + allowed - news_of_a_crash);
        // Trouble in the middle of a cut may be found only by another that times out.
        const bool is_simple = stage_.paths.cuts().size() == 1 && start <= onset && cut.end == never;
        if (!is_simple) due = std::max(due, std::max(start, onset) + news_of_a_cut + allowed);
      }
      if (time <= due) continue;
      return stage_.report("P4", "rank {} got the news {:.3f} s late", rank, to_seconds(time - due));
    }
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
      if (record.quit_at != never || troubles_.has_passed_pause_limit(body.application, time)) {
        note(troubles_.first_alarm());
        note(body.ended_at);
      }
    }
    for (const AgentRecord& agent : cohort_.agents) {
      if (agent.body->was_killed) note(agent.body->ended_at);
      if (troubles_.has_passed_pause_limit(agent.body->thread, time)) note(troubles_.first_alarm());
    }
    for (const auto& link : cohort_.unmade_links) note(std::get<2>(link));
    if (last) return *last;
    return stage_.paths.cuts().empty() || told.verdict.value_or(Verdict{}).lost.empty()
               ? troubles_.first_alarm()
               : dawn;
  }

  /// A paused agent may hold back what it alone could know: that an epoch was done, which takes the
  /// votes of all that are running, or that a link broke because of an exit.
  bool may_wait_for(const AgentRecord& paused, const MemberRecord& told) const {
    if (told.verdict && told.verdict->lost.empty()) return true;
    const Interval wait{cohort_.founded_at, told.told_at};
    std::optional<EpochByConveyor> possible;
    EpochByConveyor done;
    AgentSet running;
    AgentSet left;
    Time first_witness = never;
    for (int agent = 0; agent < std::ssize(cohort_.agents); ++agent) {
      const AgentRecord& record = cohort_.agents[agent];
      if (record.body->thread.was_paused_in(wait) && agent != told.agent) continue;
      if (record.body->had_died_by(wait.end) ||
          !troubles_.outages_between(agent, told.agent).empty()) continue;
      (record.body->left_at <= wait.end ? left : running).insert(agent);
      if (record.halted_at > wait.end) continue;
      first_witness = std::min(first_witness, record.halted_at);
      if (!possible) possible = record.reading.possible;
      lower_to(*possible, record.reading.possible);
      raise_to(done, record.reading.done);
    }
    // The trouble may have been on the paused node, and known only there.
    if (!paused.body->thread.was_paused_in({first_witness, wait.end})) return true;
    // Without a majority, an agent can't tell its own processes more than it knows itself.
    if (!troubles_.is_quorum(running, left)) done = cohort_.agents[told.agent].reading.done;
    return possible && raise_to(done, *possible);
  }

  /// P5: a long wait is logged, and the pause limit ends it.
  void check_long_wait(Rank sleeper) {
    if (!stage_.paths.cuts().empty() || troubles_.first_alarm() < cohort_.founded_at) return;
    const Body& body = cohort_.body_of(sleeper);
    Duration longest{};
    for (const MemberRecord& record : cohort_.records) {
      if (!record.body->application.pauses().empty() || !record.body->agent.thread.pauses().empty()) continue;
      for (const auto& [epoch, outcome] : record.outcomes) {
        for (const Interval& pause : body.application.pauses()) {
          const Time end = std::min({outcome.ended_at, pause.end, body.ended_at, troubles_.first_alarm()});
          longest = std::max(longest, end - std::max(outcome.begun_at, pause.start));
        }
      }
    }
    if (longest > timeout + pause_review && !cohort_.was_wait_logged) {
      stage_.report("P5", "nobody logged a wait of {} s for rank {}", longest / 1s, sleeper);
    }
    if (stage_.scenario.pause_limit && longest > *stage_.scenario.pause_limit + pause_review) {
      stage_.report("P5", "rank {} was waited for {} s, past the pause limit", sleeper, longest / 1s);
    }
  }

  Stage& stage_;
  const Cohort& cohort_;
  const Troubles& troubles_;
};

}  // namespace

void check_delays(Stage& stage, const Cohort& cohort, const Troubles& troubles) {
  DelayChecker{stage, cohort, troubles}.check();
}

}  // namespace relay::sim
