// P4, P5 and P6: what each member was told, against the faults and against what the others were.
#include <fmt/format.h>

#include <algorithm>

#include "check/check.hpp"
#include "check/quorum.hpp"

namespace chaos {
namespace {

class FailureCheck {
 public:
  FailureCheck(const History& history, const Generation& generation, Report& report)
      : history_(history),
        generation_(generation),
        losses_(history, generation),
        quorum_(history, generation),
        report_(report) {
    for (const Member& member : generation.members) standings_.push_back(standing_of(member));
  }

  void run() {
    for (const Member& member : generation_.members) {
      if (member.stint == nullptr || !member.stint->failure) continue;
      const Stint& told = *member.stint;
      // A State aborts the job when it can't go on. check_state() judges that.
      if (told.node && told.failure->reason == "aborted") continue;
      check_reason(told);
      check_names_only_the_lost(told);
      if (!told.failure->lost.contains(told.rank)) check_names_all_the_lost(told);
      compare_with_the_others(told);
      measure_delay(told);
    }
  }

 private:
  /// For one that was told of a failure.
  enum class Standing { out_of_the_job, majority_paused, majority_running };

  /// Its own list tells whether it stays: the nodes that it names as silent or dead have no vote.
  Standing standing_of(const Member& member) const {
    if (member.stint == nullptr || !member.stint->failure) return Standing::out_of_the_job;
    const Notice& failure = *member.stint->failure;
    const Ranks without_agent = losses_.maybe_without_agent(member.stint->rank, failure.at);
    const Nodes left = quorum_.left_by(failure.at);
    const Nodes voters = quorum_.nodes() - quorum_.nodes_of(failure.lost & without_agent);
    if (!member.has_gone_on() && !quorum_.is_met(voters, left)) return Standing::out_of_the_job;
    const Ranks paused = losses_.under_paused_agents(losses_.first_alarm(), failure.at);
    const bool is_running =
        paused.empty() || quorum_.is_met(voters - quorum_.nodes_of(paused), left);
    return is_running ? Standing::majority_running : Standing::majority_paused;
  }

  void check_reason(const Stint& told) {
    const Notice& failure = *told.failure;
    const bool is_excluded = failure.lost.contains(told.rank);
    if (failure.reason == "broken_link" && failure.lost.empty()) {
      if (losses_.may_link_have_broken(failure.at)) return;
      add("P5", told, "no connection was reset or damaged");
    } else if (failure.lost.empty()) {
      add("P4", told, "that names nobody");
    } else if (failure.reason != (is_excluded ? "excluded" : "lost")) {
      add("P4", told, fmt::format("the reason given is {}", failure.reason));
    }
  }

  void check_names_only_the_lost(const Stint& told) {
    const Notice& failure = *told.failure;
    const Ranks healthy = failure.lost - losses_.nameable(told.rank, failure.at) -
                          losses_.left_before(failure.epoch, failure.at);
    if (healthy.empty()) return;
    const bool was_only_paused = std::ranges::any_of(healthy, [&](Rank rank) {
      const Member& member = generation_.members.at(rank);
      return !member.agent_pauses.empty() ||
             (member.process != nullptr && !member.process->pauses.empty());
    });
    add(was_only_paused ? "P5" : "P4", told, fmt::format("{} was not lost", to_text(healthy)));
  }

  void check_names_all_the_lost(const Stint& told) {
    const Notice& failure = *told.failure;
    const Ranks omitted = losses_.due(told.rank, failure.at) - failure.lost;
    if (!omitted.empty()) return add("P4", told, fmt::format("it omits {}", to_text(omitted)));

    const Cut* const link = losses_.lone_dead_link(failure.at);
    if (link == nullptr) return;
    const auto has_unnamed = [&](const Ranks& end) {
      for (Rank rank = 0; rank < generation_.size(); ++rank) {
        const bool is_there = end.contains(generation_.members[rank].launch_rank);
        if (is_there && !failure.lost.contains(rank)) return true;
      }
      return false;
    };
    if (has_unnamed(link->one_side) && has_unnamed(link->other_side)) {
      add("P4", told, "that leaves both ends of a dead link in the job");
    }
  }

  void compare_with_the_others(const Stint& told) {
    const Notice& failure = *told.failure;
    if (standings_[told.rank] == Standing::out_of_the_job) return;
    const Ranks killed = losses_.killed_by(failure.at);
    for (const Member& member : generation_.members) {
      if (member.stint == nullptr || !are_on_one_side(told, *member.stint)) continue;
      const Stint& other = *member.stint;
      const bool has_done = std::ssize(other.epochs) >= failure.epoch &&
                            other.epochs[failure.epoch - 1].outcome == relay::Status::done;
      const auto may_have_known_alone = [&] {
        if (member.has_gone_on() && generation_.members[told.rank].has_gone_on()) return false;
        return killed.contains(other.rank) || member.destroyed.earliest <= failure.at ||
               losses_.were_cut_apart(told.rank, other.rank, failure.at);
      };
      if (has_done && !may_have_known_alone()) {
        return add("P6", told, fmt::format("rank {} had that epoch done", other.rank));
      }
      const bool must_have_one_list = standings_[told.rank] == Standing::majority_running &&
                                      standings_[other.rank] == Standing::majority_running;
      if (must_have_one_list && failure.lost != other.failure->lost) {
        return add("P4", told,
                   fmt::format("rank {} was told of {}", other.rank, to_text(other.failure->lost)));
      }
    }
  }

  static bool are_on_one_side(const Stint& one, const Stint& other) {
    const auto names_either = [&](const Stint& stint) {
      return stint.failure &&
             (stint.failure->lost.contains(one.rank) || stint.failure->lost.contains(other.rank));
    };
    return !names_either(one) && !names_either(other);
  }

  void measure_delay(const Stint& told) {
    const auto onset = losses_.sole_onset(told.failure->at);
    if (!onset) return;
    const Seconds delay = told.failure->at - onset->time;
    if (onset->is_silent) {
      report_.silence_delays.push_back(delay - history_.timeout());
    } else {
      report_.crash_delays.push_back(delay);
    }
  }

  void add(const char* promise, const Stint& told, const std::string& objection) {
    report_.add(promise,
                fmt::format("in epoch {}, {} was told \"{}\", but {}", told.failure->epoch,
                            name_member(generation_, told.rank), told.failure->message, objection));
  }

  const History& history_;
  const Generation& generation_;
  Losses losses_;
  Quorum quorum_;
  Report& report_;
  /// By rank.
  std::vector<Standing> standings_;
};

}  // namespace

void check_failures(const History& history, const Generation& generation, Report& report) {
  FailureCheck{history, generation, report}.run();
}

}  // namespace chaos
