// The rules of regrouping: dense ranks, a true map from the old ones, nobody healthy left out,
// nobody lost kept, exact agreement, and a majority to go on.
#include <fmt/format.h>

#include <algorithm>
#include <limits>

#include "check/check.hpp"

namespace chaos {
namespace {

constexpr int any_epoch = std::numeric_limits<int>::max();

bool is_quorum(const Ranks& side, const Ranks& counted) {
  const std::size_t present = counted.size() - (counted - side).size();
  if (2 * present != counted.size()) return 2 * present > counted.size();
  return counted.empty() || side.contains(*counted.begin());
}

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

bool has_taken_part(const Stint& stint) {
  const auto is_any = [](Count count) { return count > 0; };
  return stint.has_finished_an_epoch || std::ranges::any_of(stint.epochs, [&](const Epoch& epoch) {
           return std::ranges::any_of(epoch.pushed, is_any) ||
                  std::ranges::any_of(epoch.pulled, is_any);
         });
}

class RegroupCheck {
 public:
  RegroupCheck(const History& history, const Generation& generation, Report& report)
      : history_(history), generation_(generation), losses_(history, generation), report_(report) {
    for (Rank rank = 0; rank < generation.size(); ++rank) everyone_.insert(rank);
  }

  void run() {
    check_is_the_only_job();
    for (const Rank rank : everyone_) check_applicant_that_gave_up(rank);
    for (const Member& member : generation_.members) {
      if (const Stint* const next = next_stint(member)) {
        if (!is_numbered_well(*member.stint, *next)) continue;
        check_who_went_on(*member.stint, *next);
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
      if (other.lineup.generation == generation_.lineup.generation && other.has_worked() &&
          generation_.has_worked()) {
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

    // It can't be known whose exit was witnessed, so both extremes get the benefit of the doubt.
    const Ranks killed = losses_.killed_by(next.joined_at);
    if (!is_quorum(veterans, everyone_) && !is_quorum(veterans, everyone_ - (killed - veterans)) &&
        !is_quorum(veterans, everyone_ - ((killed | left) - veterans))) {
      add(old, "went on with the minority " + to_text(veterans));
    }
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
    const Ranks left = losses_.left_before(any_epoch, time) - Ranks{refused.rank};
    const Ranks side = everyone_ - losses_.nameable(refused.rank, time) - left;
    // An exit behind a cut has no witness on this side. Nor does that of a process which was lost
    // before it left, since it may have served another side in between.
    const Ranks exited = losses_.killed_by(time) | (left - losses_.nameable(refused.rank, time));
    const Ranks witnessed = losses_.is_any_cut_long(time) ? Ranks{} : exited;
    if (side.contains(refused.rank) && is_quorum(side, everyone_ - witnessed) &&
        (has_seen_all_enter(side) || is_quorum(side, veterans() - witnessed))) {
      add(refused, fmt::format("was refused (\"{}\"), but its side {} had the right to go on",
                               refused.refusal->message, to_text(side)));
    }
  }

  /// Nobody is given a healthy generation until it knows that every member has entered.
  bool has_seen_all_enter(const Ranks& side) const {
    return std::ranges::any_of(side, [&](Rank rank) {
      const Stint* const stint = generation_.members[rank].stint;
      return stint != nullptr && has_taken_part(*stint);
    });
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
  Report& report_;
  Ranks everyone_;
};

}  // namespace

void check_regroups(const History& history, const Generation& generation, Report& report) {
  RegroupCheck{history, generation, report}.run();
}

}  // namespace chaos
