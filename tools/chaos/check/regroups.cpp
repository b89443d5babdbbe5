// The rules of regrouping: dense ranks, a true map from the old ones, nobody healthy left out,
// nobody lost kept, exact agreement, and a majority of the nodes to go on.
#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "check/check.hpp"
#include "check/quorum.hpp"

namespace chaos {
namespace {

/// A replacement that has run for so long when a generation is formed had applied in time.
constexpr Seconds time_to_apply = 1;
/// A fault that is this close to the telling of a list may have come before its decision, or after.
constexpr Seconds time_to_decide = 1;

/// The old ranks of those in a new generation.
Ranks veterans_of(const Lineup& lineup) {
  Ranks veterans;
  for (const Rank rank : lineup.previous_ranks) {
    if (rank != Lineup::newcomer) veterans.insert(rank);
  }
  return veterans;
}

const Stint* next_stint(const Member& member) {
  if (member.stint == nullptr || member.stint == &member.process->stints.back()) return nullptr;
  return member.stint + 1;
}

class RegroupCheck {
 public:
  RegroupCheck(const History& history, const Generation& generation, Report& report)
      : history_(history),
        generation_(generation),
        losses_(history, generation),
        quorum_(history, generation),
        report_(report) {
    for (Rank rank = 0; rank < generation.size(); ++rank) {
      everyone_.insert(rank);
      const Stint* const stint = generation.members[rank].stint;
      if (stint != nullptr && stint->refusal) refused_.insert(rank);
    }
  }

  void run() {
    check_is_the_only_job();
    for (const Rank rank : everyone_) check_applicant_that_gave_up(rank);
    for (const Member& member : generation_.members) {
      if (const Stint* const next = next_stint(member)) {
        if (!is_numbered_well(*member.stint, *next)) continue;
        check_who_went_on(*member.stint, *next);
        check_majority(*member.stint, *next);
        check_agreement(*member.stint, *next);
      } else if (member.stint != nullptr && member.stint->refusal) {
        check_refusal(*member.stint);
      }
    }
  }

 private:
  void check_is_the_only_job() {
    for (const Generation& other : history_.generations()) {
      if (&other == &generation_) return;
      if (other.lineup.generation == generation_.lineup.generation) {
        report_.add("regroup", fmt::format("two sides both went on as generation {}",
                                           other.lineup.generation));
      }
    }
  }

  bool is_numbered_well(const Stint& old, const Stint& next) {
    const Lineup& lineup = *next.lineup;
    bool is_sound = lineup.generation == old.lineup->generation + 1 &&
                    lineup.previous_ranks[next.rank] == old.rank &&
                    std::ranges::adjacent_find(lineup.launch_ranks, std::greater_equal{}) ==
                        lineup.launch_ranks.end();
    for (std::size_t rank = 0; rank < lineup.launch_ranks.size(); ++rank) {
      const Rank previous = lineup.previous_ranks[rank];
      is_sound &= previous == Lineup::newcomer ||
                  (everyone_.contains(previous) &&
                   old.lineup->launch_ranks[previous] == lineup.launch_ranks[rank]);
    }
    if (!is_sound) add(old, "got a new job whose numbers do not follow from the old");
    return is_sound;
  }

  void check_who_went_on(const Stint& old, const Stint& next) {
    const Ranks veterans = veterans_of(*next.lineup);
    const Ranks left = losses_.left_before(any_epoch, next.joined_at);
    const Ranks dropped = everyone_ - veterans - left - losses_.nameable(old.rank, next.joined_at);
    if (!dropped.empty()) add(old, "went on without the healthy " + to_text(dropped));

    const Ranks named = old.failure ? old.failure->lost : Ranks{};
    const Ranks kept = named - (everyone_ - veterans);
    if (!kept.empty()) add(old, "went on with the lost " + to_text(kept));
  }

  /// Those that only keep their seats in an interim neither vote for it, nor count in it.
  void check_majority(const Stint& old, const Stint& next) {
    Ranks veterans = veterans_of(*next.lineup);
    for (const Rank seat : seats_in(history_.generation_of(next)))
      veterans.erase(next.lineup->previous_ranks[seat]);
    if (!has_majority(old, next, veterans))
      add(old, "went on with the minority " + to_text(veterans));
  }

  /// A node that has no process left may have voted, unless its agent was dead or out of reach. One
  /// that was left out with a running process had no vote. A node that left may yet have counted.
  bool has_majority(const Stint& old, const Stint& next, const Ranks& veterans) const {
    const Seconds time = next.joined_at;
    const Ranks running = everyone_ - losses_.killed_by(time) - losses_.past_pause_limit(time) -
                          (losses_.left_before(any_epoch, time) - refused_);
    const Seconds asked_at = old.failure ? old.failure->at : old.joined_at;
    const Ranks without_vote = running | losses_.surely_without_agent(old.rank, asked_at, time);
    const Nodes voters =
        quorum_.nodes_of(veterans) | (quorum_.nodes() - quorum_.nodes_of(without_vote));
    const auto is_met_by = [&](const Nodes& nodes, const Nodes& uncounted) {
      return quorum_.is_met(nodes, uncounted) ||
             quorum_.is_met(nodes, uncounted | quorum_.left_by(time));
    };
    // Those that the list names with their agents no longer count, if the rest could decide it.
    const Nodes named = quorum_.nodes_of((old.failure ? old.failure->lost : Ranks{}) &
                                         losses_.maybe_without_agent(old.rank, asked_at));
    const auto is_met_without = [&](const Nodes& uncounted) {
      return is_met_by(voters, uncounted) || (is_met_by(quorum_.nodes() - named, uncounted) &&
                                              is_met_by(voters, uncounted | named));
    };
    return is_met_without({}) || is_met_without(doubtful_nodes() - (voters - unreplaced_nodes()));
  }

  const Ranks& seats_in(const Generation& generation) const {
    const auto [known, is_new] = seats_.try_emplace(&generation);
    if (is_new) known->second = find_seats(history_, generation);
    return known->second;
  }

  /// Those that have only seats. One counts and votes if an applicant there was in time.
  Nodes vacant_nodes() const { return nodes_with_only(seats_in(generation_)); }

  /// Of those, the ones where no replacement had been started, or only one that was long dead.
  Nodes unreplaced_nodes() const {
    const Seconds formed_at = generation_.formed_at;
    return vacant_but_for([&](const Process& process) {
      const Seconds gave_up_at = process.failure_to_start ? process.failure_to_start->at : never;
      const Seconds ended_at = std::min({process.killed.latest, process.left_at, gave_up_at});
      return process.started_at < formed_at && ended_at + time_to_apply >= formed_at;
    });
  }

  /// Those, and the ones where it can't be told whether an applicant was in time.
  Nodes doubtful_nodes() const {
    const Seconds formed_at = generation_.formed_at;
    return vacant_but_for([&](const Process& process) {
      return process.started_at + time_to_apply + history_.clock_skew() < formed_at &&
             process.killed.earliest > formed_at;
    });
  }

  Nodes vacant_but_for(const auto& is_applicant) const {
    Ranks unreplaced = seats_in(generation_);
    for (const Rank seat : Ranks{unreplaced}) {
      const Member& member = generation_.members[seat];
      for (const Process& process : history_.processes()) {
        if (process.launch_rank == member.launch_rank && member.process != nullptr &&
            process.started_at > member.process->started_at && is_applicant(process))
          unreplaced.erase(seat);
      }
    }
    return nodes_with_only(unreplaced);
  }

  Nodes nodes_with_only(const Ranks& ranks) const {
    return quorum_.nodes() - quorum_.nodes_of(everyone_ - ranks);
  }

  void check_agreement(const Stint& old, const Stint& next) {
    for (const Rank rank : veterans_of(*next.lineup)) {
      const Stint* const theirs = next_stint(generation_.members[rank]);
      if (theirs == nullptr || theirs->lineup == next.lineup) continue;
      if (std::ranges::count(theirs->lineup->previous_ranks, old.rank) > 0) {
        return add(old, fmt::format("and rank {} went on together, as two different jobs", rank));
      }
    }
  }

  void check_refusal(const Stint& refused) {
    const Seconds time = refused.refusal->at;
    if (losses_.nameable(refused.rank, time).contains(refused.rank)) return;
    const Nodes voters =
        quorum_.nodes() - quorum_.nodes_of(losses_.maybe_without_agent(refused.rank, time));
    const Nodes left = quorum_.left_by(time);
    // In doubt, a vacant node may count against the voters, and need not count for them.
    const Nodes uncounted =
        unreplaced_nodes() | (doubtful_nodes() & (voters - left)) | written_off_for(refused);
    // A node that left behind a cut can't have said so.
    if (losses_.is_any_cut_long(time) && !quorum_.is_met(voters - left, uncounted)) return;
    if (quorum_.is_met(voters, left | uncounted)) {
      add(refused, fmt::format("was refused (\"{}\"), but its nodes {} had the right to go on",
                               refused.refusal->message, to_text(voters - left)));
    }
  }

  /// The nodes that no longer count, since a list that was surely decided has named their agents.
  Nodes written_off_for(const Stint& stint) const {
    if (!stint.failure || !vacant_nodes().empty()) return {};
    const Seconds before = stint.failure->at - time_to_decide;
    const Seconds after = stint.failure->at + time_to_decide;
    const Nodes named = nodes_with_only(stint.failure->lost &
                                        losses_.surely_without_agent(stint.rank, before, after));
    Ranks struck = losses_.maybe_without_agent(stint.rank, after);
    for (const Rank rank : everyone_) {
      if (losses_.were_cut_apart(stint.rank, rank, after)) struck.insert(rank);
    }
    const Nodes deciders =
        quorum_.nodes() - quorum_.nodes_of(struck | losses_.under_paused_agents(before, after));
    return quorum_.is_met(deciders - named) ? named : Nodes{};
  }

  /// Their ranks in this generation.
  Ranks veterans() const {
    Ranks ranks;
    for (const Rank rank : everyone_) {
      if (!generation_.lineup.is_newcomer(rank)) ranks.insert(rank);
    }
    return ranks;
  }

  /// An applicant may give up just as it is admitted, but only if it can reach no member.
  void check_applicant_that_gave_up(Rank rank) {
    const Member& member = generation_.members[rank];
    if (member.stint != nullptr || member.process == nullptr || !member.process->stints.empty()) {
      return;
    }
    const Seconds time = member.process->left_at;
    if (time == never || generation_.lineup.generation == 0) return;
    const auto has_begun = [&](const Cut& cut) { return cut.start.earliest <= time; };
    if (std::ranges::any_of(history_.cuts(), has_begun)) return;
    const Ranks within_reach =
        veterans() - losses_.nameable(rank, time) - losses_.left_before(any_epoch, time);
    if (within_reach.empty()) return;
    report_.add("regroup", fmt::format("{} gave up on being admitted, although it could reach {}",
                                       name_member(generation_, rank), to_text(within_reach)));
  }

  void add(const Stint& stint, const std::string& text) {
    report_.add("regroup", fmt::format("{} {}", name_member(generation_, stint.rank), text));
  }

  const History& history_;
  const Generation& generation_;
  Losses losses_;
  Quorum quorum_;
  Report& report_;
  /// Every member asks for these, and they take a pass over all members to find.
  mutable std::map<const Generation*, Ranks> seats_;
  Ranks everyone_;
  Ranks refused_;
};

}  // namespace

void check_regroups(const History& history, const Generation& generation, Report& report) {
  RegroupCheck{history, generation, report}.run();
}

}  // namespace chaos
