#include "troubles.hpp"

#include <algorithm>

#include "membership/overlay.hpp"

namespace relay::sim {
namespace {

/// Two short cuts can hide every answer between them, and then count as one.
bool is_long(const Cut& cut, std::span<const Cut> cuts) {
  constexpr Duration keepalive_gap = 1s;
  if (cut.end == never) return true;
  Time start = cut.start;
  Time end = cut.end;
  for (const Cut& other : cuts) {
    if (other.start > cut.end + keepalive_gap || other.end < cut.start - keepalive_gap) continue;
    start = std::min(start, other.start);
    end = std::max(end, other.end);
  }
  return end - start > harmless_cut;
}

RankSet all_but(const RankSet& ranks, const Cohort& cohort) {
  RankSet others;
  for (Rank rank = 0; rank < cohort.roster.size(); ++rank) {
    if (!ranks.contains(rank)) others.insert(rank);
  }
  return others;
}

RankSet find_unheard_leavers(const Cohort& cohort) {
  RankSet heard;
  for (Rank caller = 0; caller < cohort.roster.size(); ++caller) {
    for (const Rank callee : Overlay{cohort.shape, caller}.successors()) {
      if (!cohort.body_of(caller).has_crashed) heard.insert(callee);
      if (!cohort.body_of(callee).has_crashed) heard.insert(caller);
    }
  }
  return all_but(heard, cohort);
}

RankSet find_stranded(const Cohort& cohort, const Troubles& troubles) {
  RankSet reached;
  for (Rank rank = 0; rank < cohort.roster.size(); ++rank) {
    const MemberRecord& caller = cohort.records[rank];
    if (caller.was_connected || caller.body->has_crashed) reached.insert(rank);
    const bool is_asleep = caller.body->was_frozen && !caller.was_connected;
    if (caller.body->has_crashed || caller.entered_at == never || is_asleep) continue;
    for (const Rank callee : Overlay{cohort.shape, rank}.successors()) {
      const bool is_cut_off =
          caller.lost.contains(callee) && (troubles.is_at_a_long_cut(caller.body->host) ||
                                           troubles.is_at_a_long_cut(cohort.body_of(callee).host));
      if (!is_cut_off && !caller.lost.contains(rank)) reached.insert(callee);
    }
  }
  return all_but(reached, cohort);
}

bool find_abandoned_dispute(const Cohort& cohort) {
  RankSet disputed;
  RankSet witnessed;
  for (Rank rank = 0; rank < cohort.roster.size(); ++rank) {
    const MemberRecord& record = cohort.records[rank];
    disputed.merge(record.disputed);
    if (record.body->was_frozen || record.body->has_crashed) continue;
    witnessed.merge(record.disputed);
    for (const Rank mate : cohort.shape.ranks_on(cohort.shape.node_of(rank))) {
      witnessed.insert(mate);
    }
  }
  return !witnessed.includes(disputed);
}

}  // namespace

Troubles::Troubles(const Stage& stage, const Cohort& cohort) {
  const std::span<const Cut> cuts = stage.network.cuts();
  has_cuts = !cuts.empty();
  for (const Cut& cut : cuts) {
    if (is_long(cut, cuts)) long_cuts.push_back(&cut);
  }
  for (Rank rank = 0; rank < cohort.roster.size(); ++rank) {
    const MemberRecord& record = cohort.records[rank];
    const Body& body = *record.body;
    has_freezes |= body.was_frozen;
    if (body.must_leave && (body.was_frozen || has_cuts)) delayed_leavers.insert(rank);
    first_alarm = std::min(first_alarm, record.alarmed_at);
    // One that never came has left, or gone on with another roster.
    const bool is_loss = body.has_crashed || body.must_leave || record.entered_at == never;
    if (!is_loss || body.is_alive()) continue;
    first_loss = std::min(first_loss, body.gone_at);
    last_loss = std::max(last_loss, body.ended_at);
  }
  if (first_loss != never) unheard_leavers = find_unheard_leavers(cohort);
  has_abandoned_dispute = find_abandoned_dispute(cohort);
  if (has_freezes || has_cuts) stranded = find_stranded(cohort, *this);
}

bool Troubles::is_at_a_long_cut(int host) const {
  return std::ranges::any_of(long_cuts,
                             [&](const Cut* cut) { return cut->side_of_host[host] != 0; });
}

const Cut* Troubles::sole_cut() const {
  const bool is_sole = long_cuts.size() == 1 && first_loss == never;
  return is_sole && long_cuts.front()->end == never ? long_cuts.front() : nullptr;
}

}  // namespace relay::sim
