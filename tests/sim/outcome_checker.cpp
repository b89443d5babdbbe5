#include "outcome_checker.hpp"

#include <fmt/ranges.h>

#include <algorithm>

#include "troubles.hpp"

namespace relay::sim {
namespace {

constexpr Duration news_of_a_crash = 1s;
/// A frozen process is vouched for by a keepalive, which may be a second away, for each view.
constexpr Duration news_despite_a_freeze = 3s;
constexpr Duration news_of_a_cut = timeout + 2s;

/// One process's outcome of one epoch.
struct Told {
  Rank rank;
  const MemberRecord& record;
  const Outcome& outcome;

  const RankSet& named() const { return outcome.verdict.lost; }
};

class EpochChecker {
 public:
  EpochChecker(Stage& stage, const Cohort& cohort, const Troubles& troubles, EpochId epoch)
      : stage_(stage), cohort_(cohort), troubles_(troubles), epoch_(epoch) {}

  void check(bool was_link_reset) {
    std::vector<Told> done;
    std::vector<Told> failed;
    for (Rank rank = 0; rank < cohort_.roster.size(); ++rank) {
      const MemberRecord& record = cohort_.records[rank];
      const auto found = record.outcomes.find(epoch_);
      if (found == record.outcomes.end()) continue;
      (found->second.status == Status::done ? done : failed)
          .push_back({rank, record, found->second});
    }
    find_witnesses();
    for (const Told& told : failed) {
      check_cause(told, was_link_reset);
      check_none_healthy(told);
      check_no_node_mate(told);
      if (!was_link_reset) check_against_sole_cut(told);
      check_promptness(told);
      check_against_sole_power_loss(told);
      for (const Told& other : done) check_same_outcome(other, told);
    }
    check_all_named(failed);
    if (!was_link_reset) check_same_list(failed);
  }

 private:
  /// P5: pauses and short cuts fail nothing.
  void check_cause(const Told& told, bool was_link_reset) {
    if (blames_a_delayed_leaver(told.outcome.verdict.cause)) return;
    const bool has_loss = troubles_.first_loss <= told.outcome.ended_at;
    if (has_loss || !troubles_.long_cuts.empty() || was_link_reset) {
      if (!told.named().empty() || was_link_reset) return;
      stage_.report("P4", "rank {} failed with an empty list", told.rank);
    } else if (cohort_.roster.generation == 0 || told.named().empty()) {
      stage_.report("P5", "rank {} failed although nobody was lost", told.rank);
    }
  }

  /// P4: no healthy process is named, nor one that left after it had this epoch's outcome.
  void check_none_healthy(const Told& told) {
    for (const Rank rank : told.named().ranks()) {
      const MemberRecord& named = cohort_.records[rank];
      if (troubles_.is_at_a_long_cut(named.body->host) || named.entered_at == never) continue;
      // Each side names the other, also where the sides were drawn around a dead link.
      if (named.lost.contains(told.rank) && troubles_.is_at_a_long_cut(told.record.body->host)) {
        continue;
      }
      if (named.body->gone_at > told.outcome.ended_at) {
        stage_.report("P4", "rank {} names rank {}, which is healthy", told.rank, rank);
      } else if (!named.body->has_crashed && named.outcomes.contains(epoch_) &&
                 could_hear_farewell(told, rank)) {
        stage_.report("P4", "rank {} names rank {}, which left in good order", told.rank, rank);
      }
    }
  }

  /// P4: no cut runs through a host, so it is no excuse for naming a process on one's own.
  void check_no_node_mate(const Told& told) {
    if (told.named().contains(told.rank)) return;
    for (const Rank mate : cohort_.shape.ranks_on(cohort_.shape.node_of(told.rank))) {
      const MemberRecord& record = cohort_.records[mate];
      const bool is_running =
          record.entered_at != never && record.body->gone_at > told.outcome.ended_at;
      if (is_running && told.named().contains(mate)) {
        stage_.report("P4", "rank {} names rank {}, which runs on its own host", told.rank, mate);
      }
    }
  }

  /// P4: whoever crashed before anything was being settled is on every list of the survivors.
  void check_all_named(const std::vector<Told>& failed) {
    for (Rank rank = 0; rank < cohort_.roster.size(); ++rank) {
      const Body& body = cohort_.body_of(rank);
      if (!body.has_crashed || body.ended_at >= troubles_.first_alarm) continue;
      for (const Told& told : failed) {
        if (told.named().contains(rank) || told.named().contains(told.rank)) continue;
        stage_.report("P4", "rank {} does not name rank {}, which crashed", told.rank, rank);
      }
    }
  }

  /// P4: each side of a partition names just the other, and a dead link has an end named.
  void check_against_sole_cut(const Told& told) {
    const Cut* const cut = troubles_.sole_cut();
    if (cut == nullptr || cohort_.roster.generation > 0 || !is_partition(*cut)) return;
    if (troubles_.stranded.contains(told.rank)) return;
    RankSet other_side;
    for (Rank rank = 0; rank < cohort_.roster.size(); ++rank) {
      if (cut->separates(told.record.body->host, cohort_.body_of(rank).host)) {
        other_side.insert(rank);
      }
    }
    if (told.named() != other_side) {
      stage_.report("P4", "rank {} names {}, but the other side is {}", told.rank,
                    told.named().ranks(), other_side.ranks());
    }
    if (!troubles_.has_freezes && stage_.network.cuts().size() == 1) {
      check_deadline(told, cut->start, news_of_a_cut);
    }
  }

  /// P4: a host that loses power counts as cut off, whatever strangers take its ports. Newcomers
  /// end the watches on their predecessors, so the rest are timed from the last port to be taken.
  void check_against_sole_power_loss(const Told& told) {
    const std::vector<Fault>& faults = stage_.scenario.faults;
    if (faults.size() != 1 || faults.front().kind != Fault::Kind::power_loss) return;
    const Time loss = troubles_.last_loss;
    if (loss < troubles_.first_loss) return;
    const Time back_at = stage_.network.cuts().empty() ? loss : stage_.network.cuts().front().end;
    Time last_taken_at = loss;
    bool has_newcomers = false;
    for (const MemberRecord& record : cohort_.records) {
      const Time taken_at = std::max(record.body->port_taken_at, back_at);
      if (taken_at >= told.outcome.ended_at || back_at >= loss + timeout) continue;
      last_taken_at = std::max(last_taken_at, std::min(taken_at, loss + timeout));
      has_newcomers |= !record.body->is_usurper_a_stranger;
    }
    check_deadline(told, has_newcomers ? last_taken_at : loss, news_of_a_cut);
  }

  /// P4: unless a later loss strikes, a side gets one list.
  void check_same_list(const std::vector<Told>& failed) {
    if (troubles_.last_loss >= troubles_.first_alarm || failed.empty()) return;
    if (troubles_.long_cuts.empty()) {
      const auto is_reached = [&](const Told& told) {
        return !troubles_.stranded.contains(told.rank);
      };
      const auto model = std::ranges::find_if(failed, is_reached);
      if (model == failed.end()) return;
      for (const Told& told : failed) compare_lists(*model, told);
    } else if (troubles_.sole_cut() != nullptr) {
      for (const Told& one : failed) {
        for (const Told& other : failed) {
          if (share_a_side(one, other)) compare_lists(one, other);
        }
      }
    }
  }

  void compare_lists(const Told& one, const Told& other) {
    if (one.named() == other.named()) return;
    if (troubles_.stranded.contains(one.rank) || troubles_.stranded.contains(other.rank)) return;
    stage_.report("P4", "rank {} names {}, but rank {} names {}", one.rank, one.named().ranks(),
                  other.rank, other.named().ranks());
  }

  /// P6.
  void check_same_outcome(const Told& done, const Told& failed) {
    if (done.record.body->has_crashed) return;
    if (failed.named().contains(done.rank) && troubles_.unheard_leavers.contains(done.rank)) return;
    if (!troubles_.long_cuts.empty() && !share_a_side(done, failed)) return;
    stage_.report("P6", "rank {} got done and rank {} failed, in epoch {} of conveyor {}",
                  done.rank, failed.rank, epoch_.epoch, epoch_.conveyor);
  }

  /// News of a crash is not held back by a pause, unless there is no witness or all have voted.
  void check_promptness(const Told& told) {
    if (troubles_.has_cuts || troubles_.first_loss == never || cohort_.roster.generation > 0) {
      return;
    }
    if (!troubles_.has_freezes) {
      const bool is_by_leaving = std::ranges::any_of(
          told.named().ranks(), [&](Rank rank) { return !cohort_.body_of(rank).has_crashed; });
      const Time loss = std::max(troubles_.last_loss, is_by_leaving ? troubles_.first_alarm : dawn);
      check_deadline(told, end_of_doubt(told, loss), news_of_a_crash);
    } else if (first_witness_ != never && !have_all_witnesses_voted_) {
      const Time loss = std::max(first_witness_, troubles_.last_loss);
      check_deadline(told, end_of_doubt(told, loss), news_despite_a_freeze);
    }
  }

  /// An abandoned dispute holds up those who hear of it, until it is taken back or times out.
  Time end_of_doubt(const Told& told, Time loss) const {
    if (!troubles_.has_abandoned_dispute) return loss;
    return std::clamp(told.record.doubted_until, loss, loss + timeout);
  }

  void check_deadline(const Told& told, Time loss, Duration allowed) {
    const Time start = std::max({loss, told.outcome.begun_at, told.outcome.paused_until});
    if (told.outcome.ended_at <= start + allowed) return;
    stage_.report("P4", "rank {} got the news after {:.3f} s", told.rank,
                  to_seconds(told.outcome.ended_at - start));
  }

  /// A witness is a survivor that was never frozen.
  void find_witnesses() {
    for (const MemberRecord& record : cohort_.records) {
      if (record.body->was_frozen || record.body->has_crashed) continue;
      first_witness_ = std::min(first_witness_, record.alarmed_at);
      const bool has_voted = epoch_.conveyor < record.possible.size() &&
                             record.possible[epoch_.conveyor] >= epoch_.epoch;
      have_all_witnesses_voted_ &= has_voted || record.alarmed_at == never;
    }
  }

  bool blames_a_delayed_leaver(const Cause& cause) const {
    const auto is_the_far_end = [&](Rank rank) {
      return cause.detail.starts_with(fmt::format("rank {} let go", rank)) ||
             cause.detail.ends_with(fmt::format("and rank {} broke", rank));
    };
    return cause.reason == Reason::broken_link &&
           std::ranges::any_of(troubles_.delayed_leavers.ranks(), is_the_far_end);
  }

  /// One that was itself named lost is told the others' last list, not their first.
  bool could_hear_farewell(const Told& told, Rank leaver) const {
    return !troubles_.stranded.contains(told.rank) && !troubles_.unheard_leavers.contains(leaver) &&
           !told.named().contains(told.rank);
  }

  static bool is_partition(const Cut& cut) { return std::ranges::count(cut.side_of_host, 0) == 0; }

  static bool share_a_side(const Told& one, const Told& other) {
    const auto is_lost = [&](Rank rank) {
      return one.record.lost.contains(rank) || other.record.lost.contains(rank);
    };
    return !is_lost(one.rank) && !is_lost(other.rank);
  }

  Stage& stage_;
  const Cohort& cohort_;
  const Troubles& troubles_;
  EpochId epoch_;
  Time first_witness_ = never;
  bool have_all_witnesses_voted_ = true;
};

}  // namespace

void check_outcomes(Stage& stage, const Cohort& cohort, bool was_link_reset) {
  const Troubles troubles{stage, cohort};
  for (const auto& [epoch, delivery] : cohort.deliveries) {
    EpochChecker{stage, cohort, troubles, epoch}.check(was_link_reset);
  }
}

}  // namespace relay::sim
