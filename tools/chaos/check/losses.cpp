#include "check/losses.hpp"

#include <algorithm>

namespace chaos {
namespace {

/// A cut that heals within this share of the timeout has healed "well within" it.
constexpr double harmless_share_of_timeout = 1.0 / 3;
/// A pause is timed from the last call of Relay, which on a busy host is well before the stop.
constexpr double harmless_share_of_pause_limit = 0.5;
/// A host that has answered again is not accused any later than this.
constexpr Seconds time_to_notice_healing = 0.5;
/// The timeout runs from a host's last answer, which may be this long before a cut.
constexpr Seconds keepalive_interval = 1;

}  // namespace

Losses::Losses(const History& history, const Generation& generation)
    : history_(history), generation_(generation) {
  for (Rank rank = 0; rank < generation.size(); ++rank) add_blows_of(rank);
  const Seconds formed_at = generation.formed_at - history.clock_skew();
  for (const Cut& cut : history.cuts()) {
    const Seconds alarm = alarm_of(cut);
    if (cut.end.latest < formed_at || cut.end.latest < alarm) continue;
    blows_.push_back({Blow::Kind::silence, cut.start, alarm, ranks_touched_by(cut), &cut});
  }
  for (const Spell& breakage : history.breakages()) {
    if (breakage.end.latest < formed_at) continue;
    blows_.push_back({Blow::Kind::other, breakage.start, breakage.start.earliest});
  }
  for (const Blow& blow : blows_) first_alarm_ = std::min(first_alarm_, blow.alarm);
}

void Losses::add_blows_of(Rank rank) {
  const Member& member = generation_.members[rank];
  if (const Window when = member.destroyed; when.earliest != never) {
    blows_.push_back({Blow::Kind::silence, when, when.earliest, {rank}});
    return;
  }
  if (member.process == nullptr) return;
  if (const Window when = member.process->killed; when.earliest != never) {
    blows_.push_back({Blow::Kind::crash, when, when.earliest, {rank}});
  }
  const Seconds harmless = history_.pause_limit() * harmless_share_of_pause_limit;
  for (const Spell& pause : member.process->pauses) {
    if (pause.longest_by(never) <= harmless || pause.end.latest < generation_.formed_at) continue;
    blows_.push_back({Blow::Kind::other, pause.start, pause.start.earliest + harmless, {rank}});
  }
  if (const Seconds left_at = member.process->left_at; left_at != never) {
    const Window when{left_at - history_.clock_skew(), never};
    blows_.push_back({Blow::Kind::other, when, when.earliest});
  }
}

Ranks Losses::nameable(Rank observer, Seconds time) const {
  Ranks ranks =
      newcomers_to_a_rival() | cut_apart_while_gathering(observer) | gone_on_without(observer);
  for (const Blow* const blow : blows_by(time)) {
    if (blow->alarm > time) continue;
    const bool spares_own_side = blow->cut != nullptr && is_partition(*blow->cut, time);
    for (const Rank rank : blow->victims) {
      if (!spares_own_side || blow->cut->separates(launch_rank(observer), launch_rank(rank))) {
        ranks.insert(rank);
      }
    }
  }
  return ranks;
}

Ranks Losses::killed_by(Seconds time) const {
  Ranks ranks;
  for (const Blow* const blow : blows_by(time)) {
    if (blow->kind == Blow::Kind::crash) ranks.insert(*blow->victims.begin());
  }
  return ranks;
}

Ranks Losses::left_before(int epoch, Seconds time) const {
  Ranks ranks;
  for (Rank rank = 0; rank < generation_.size(); ++rank) {
    const Member& member = generation_.members[rank];
    if (member.process == nullptr || member.process->left_at > time + history_.clock_skew()) {
      continue;
    }
    if (member.stint == nullptr || std::ssize(member.stint->epochs) < epoch) ranks.insert(rank);
  }
  return ranks;
}

Ranks Losses::due(Rank observer, Seconds time) const {
  const Seconds settling_since = std::max(first_alarm_, generation_.formed_at);
  Ranks ranks;
  for (const Blow* const blow : blows_by(time)) {
    const bool is_first = blow->alarm == first_alarm_ || blow->when.latest <= settling_since;
    if (!is_first || blow->kind == Blow::Kind::other) continue;
    if (blow->cut != nullptr && !is_partition(*blow->cut, time)) continue;
    for (const Rank rank : blow->victims) {
      if (!blow->cut || blow->cut->separates(launch_rank(observer), launch_rank(rank))) {
        ranks.insert(rank);
      }
    }
  }
  return ranks;
}

const Cut* Losses::lone_dead_link(Seconds time) const {
  const Cut* link = nullptr;
  for (const Blow* const blow : blows_by(time)) {
    // Those who are told first may leave before the others are.
    if (blow->when.latest == never) continue;
    if (link != nullptr || blow->cut == nullptr || blow->cut->end.earliest < time) return nullptr;
    link = blow->cut;
  }
  return link;
}

Ranks Losses::struck_later() const {
  Ranks ranks;
  for (const Blow& blow : blows_) {
    const bool is_first = blow.alarm == first_alarm_ && blow.kind != Blow::Kind::other;
    if (!is_first) ranks = ranks | blow.victims;
  }
  return ranks;
}

bool Losses::has_passed_pause_limit(Rank rank, Seconds time) const {
  return std::ranges::any_of(blows_, [&](const Blow& blow) {
    return blow.kind == Blow::Kind::other && blow.victims.contains(rank) && blow.alarm <= time;
  });
}

bool Losses::may_link_have_broken(Seconds time) const {
  const Seconds formed_at = generation_.formed_at - history_.clock_skew();
  return std::ranges::any_of(history_.breakages(), [&](const Spell& breakage) {
    return breakage.start.earliest <= time && breakage.end.latest >= formed_at;
  });
}

bool Losses::were_cut_apart(Rank one, Rank other, Seconds time) const {
  return std::ranges::any_of(blows_by(time), [&](const Blow* blow) {
    return blow->cut != nullptr && blow->cut->separates(launch_rank(one), launch_rank(other));
  });
}

bool Losses::is_any_cut_long(Seconds time) const {
  return std::ranges::any_of(blows_by(time), [](const Blow* blow) { return blow->cut != nullptr; });
}

std::optional<Losses::Onset> Losses::sole_onset(Seconds time) const {
  const Blow* first = nullptr;
  for (const Blow* const blow : blows_by(time)) {
    if (blow->when.latest == never) continue;
    if (first == nullptr) first = blow;
    const bool has_healed = blow->cut != nullptr && blow->cut->end.earliest < time;
    if (blow->kind == Blow::Kind::other || blow->alarm != first->alarm || has_healed) return {};
  }
  if (first == nullptr || first->when.latest < generation_.formed_at) return {};

  const auto is_in_the_way = [&](const Spell& spell) {
    return &spell != first->cut && spell.start.earliest <= time &&
           spell.end.latest >= first->when.earliest;
  };
  const auto was_paused = [&](const Member& member) {
    return member.process != nullptr && std::ranges::any_of(member.process->pauses, is_in_the_way);
  };
  if (std::ranges::any_of(generation_.members, was_paused) ||
      std::ranges::any_of(history_.cuts(), is_in_the_way)) {
    return {};
  }
  const bool is_silent = first->kind == Blow::Kind::silence;
  // A crash is timed from the first blow struck, and a cut from when its rules were in place.
  const Seconds skew = history_.clock_skew();
  const Seconds struck_at = is_silent ? first->when.latest - skew : first->when.earliest + skew;
  return Onset{is_silent, std::max(struck_at, generation_.formed_at)};
}

/// Two sides of a cut may admit the same process, which can join only one of them.
Ranks Losses::newcomers_to_a_rival() const {
  Ranks ranks;
  for (Rank rank = 0; rank < generation_.size(); ++rank) {
    const Member& member = generation_.members[rank];
    const bool is_newcomer = generation_.lineup.is_newcomer(rank);
    if (!is_newcomer || member.stint != nullptr || member.process == nullptr) continue;
    const auto& stints = member.process->stints;
    if (!stints.empty() && stints.front().lineup->generation == generation_.lineup.generation) {
      ranks.insert(rank);
    }
  }
  return ranks;
}

/// Those in a rival that left `observer` out are another side. Whether they had the right to do so
/// is judged in the generation before.
Ranks Losses::gone_on_without(Rank observer) const {
  const auto is_rival = [&](const Stint& stint) {
    // The observer's own is none, and to search it for every pair of ranks would take hours.
    return &*stint.lineup != &generation_.lineup &&
           stint.lineup->generation == generation_.lineup.generation &&
           std::ranges::count(stint.lineup->launch_ranks, launch_rank(observer)) == 0;
  };
  Ranks ranks;
  for (Rank rank = 0; rank < generation_.size(); ++rank) {
    const Process* const process = generation_.members[rank].process;
    if (process != nullptr && std::ranges::any_of(process->stints, is_rival)) ranks.insert(rank);
  }
  return ranks;
}

/// A regroup waits for its newcomers, so their generation is older than any record of it. A cut may
/// have parted its members for the timeout, and healed just before that wait ended.
Ranks Losses::cut_apart_while_gathering(Rank observer) const {
  if (std::ranges::count(generation_.lineup.previous_ranks, Lineup::newcomer) == 0 ||
      generation_.lineup.generation == 0 || generation_.has_worked()) {
    return {};
  }
  for (const Cut& cut : history_.cuts()) {
    const Seconds healed_for = generation_.formed_at - cut.end.latest;
    if (healed_for < 0 || healed_for > time_to_notice_healing + history_.clock_skew()) continue;
    if (cut.longest_by(never) + keepalive_interval < history_.timeout()) continue;
    const auto has_member = [&](const Ranks& side) {
      return std::ranges::any_of(generation_.lineup.launch_ranks,
                                 [&](Rank rank) { return side.contains(rank); });
    };
    if (has_member(cut.one_side) && has_member(cut.other_side)) return blamed_for(cut, observer);
  }
  return {};
}

/// A cut that heals may pass for dead links, of which either end may be named. But a survivor that
/// names the whole other side of a partition must not be swayed by that side when it comes back.
Ranks Losses::blamed_for(const Cut& cut, Rank observer) const {
  const Ranks both_ends = ranks_touched_by(cut);
  const Stint* const stint = generation_.members[observer].stint;
  if (stint == nullptr || !stint->failure || !is_partition(cut, cut.end.earliest)) return both_ends;
  Ranks other_side;
  for (const Rank rank : both_ends) {
    if (cut.separates(launch_rank(observer), launch_rank(rank))) other_side.insert(rank);
  }
  const Ranks& named = stint->failure->lost;
  return (other_side - named).empty() && !named.contains(observer) ? other_side : both_ends;
}

Ranks Losses::ranks_touched_by(const Cut& cut) const {
  Ranks ranks;
  for (Rank rank = 0; rank < generation_.size(); ++rank) {
    if (cut.touches(launch_rank(rank))) ranks.insert(rank);
  }
  return ranks;
}

Seconds Losses::alarm_of(const Cut& cut) const {
  return cut.start.earliest + (cut.is_relapse ? 0 : history_.timeout() * harmless_share_of_timeout);
}

bool Losses::is_partition(const Cut& cut, Seconds time) const {
  return cut.is_two_way && time <= cut.end.earliest &&
         std::ssize(ranks_touched_by(cut)) == generation_.size();
}

std::vector<const Losses::Blow*> Losses::blows_by(Seconds time) const {
  std::vector<const Blow*> blows;
  for (const Blow& blow : blows_) {
    if (blow.when.earliest <= time) blows.push_back(&blow);
  }
  return blows;
}

}  // namespace chaos
