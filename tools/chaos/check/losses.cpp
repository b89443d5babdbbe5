#include "check/losses.hpp"

#include <algorithm>
#include <map>

namespace chaos {
namespace {

/// A pause is timed from the last call of Relay, which on a busy host is well before the stop.
constexpr double harmless_share_of_pause_limit = 0.5;

/// A cut that heals this soon has healed "well within" the timeout. The timeout runs from the last
/// answer, up to a second before the cut, and the next question may come a second after it heals.
/// The default of 30 s survives 25.
Seconds longest_harmless_cut(Seconds timeout) {
  return std::max(timeout / 3, std::min(timeout - 2, timeout * 25 / 30));
}

bool was_agent_paused(const Member& member, Seconds from, Seconds until) {
  return std::ranges::any_of(member.agent_pauses, [&](const Spell& pause) {
    return pause.start.earliest <= until && pause.end.latest >= from;
  });
}

}  // namespace

Losses::Losses(const History& history, const Generation& generation)
    : history_(history), generation_(generation) {
  for (Rank rank = 0; rank < generation.size(); ++rank) add_blows_of(rank);
  const Seconds formed_at = generation.formed_at - history.clock_skew();
  for (const Cut& cut : history.cuts()) {
    if (cut.end.latest >= formed_at) add_blow_of(cut);
  }
  for (const Spell& breakage : history.breakages()) {
    if (breakage.end.latest < formed_at) continue;
    blows_.push_back({Blow::Kind::other, breakage.start, breakage.start.earliest});
  }
  for (const Blow& blow : blows_) first_alarm_ = std::min(first_alarm_, blow.alarm);
}

/// A cut that a third node bridges is no blow until the last third is gone.
void Losses::add_blow_of(const Cut& cut) {
  const Seconds bridged = bridged_until(cut);
  const Window when{std::max(cut.start.earliest, bridged), std::max(cut.start.latest, bridged)};
  const Seconds silent_since = std::max(cut.silent_since, bridged);
  const Seconds alarm =
      std::max(when.earliest, silent_since + longest_harmless_cut(history_.timeout()));
  if (alarm == never || cut.end.latest < alarm) return;
  blows_.push_back({Blow::Kind::silence, when, alarm, ranks_touched_by(cut), &cut, true});
}

Seconds Losses::bridged_until(const Cut& cut) const {
  if (!history_.takes_detours()) return cut.silent_since;
  std::map<int, Seconds> by_node;
  for (Rank rank = 0; rank < generation_.size(); ++rank) {
    Seconds& until = by_node.try_emplace(generation_.lineup.nodes[rank], never).first->second;
    until = std::min(until, untroubled_until(rank, cut.silent_since));
  }
  return std::ranges::max_element(by_node, {}, &decltype(by_node)::value_type::second)->second;
}

Seconds Losses::untroubled_until(Rank rank, Seconds since) const {
  const Member& member = generation_.members[rank];
  if (member.process == nullptr) return since;
  Seconds until = std::min({member.destroyed.earliest, member.agent_killed.earliest,
                            member.process->killed.earliest, member.process->left_at});
  for (const Cut& cut : history_.cuts()) {
    if (cut.end.latest >= since && cut.touches(member.launch_rank))
      until = std::min(until, cut.start.earliest);
  }
  // A paused third is awaited, unless the pause limit takes it.
  for (const Spell& pause : member.agent_pauses) {
    if (pause.end.latest >= since && pause.longest_by(never) > longest_harmless_pause())
      until = std::min(until, pause.start.earliest);
  }
  return until;
}

Seconds Losses::longest_harmless_pause() const {
  return history_.pause_limit() * harmless_share_of_pause_limit;
}

void Losses::add_blows_of(Rank rank) {
  const Member& member = generation_.members[rank];
  if (const Window when = member.destroyed; when.earliest != never) {
    blows_.push_back({Blow::Kind::silence, when, when.earliest, {rank}, nullptr, true});
    return;
  }
  if (member.process == nullptr) return;
  if (const Window when = member.process->killed; when.earliest != never) {
    blows_.push_back({Blow::Kind::crash, when, when.earliest, {rank}});
  }
  const Seconds ended_at = std::min(member.process->killed.latest, member.process->left_at);
  if (const Window when = member.agent_killed; when.earliest < ended_at) {
    blows_.push_back({Blow::Kind::crash, when, when.earliest, {rank}, nullptr, true});
  }
  add_long_pauses(rank, member.process->pauses, /*strikes_agent=*/false);
  add_long_pauses(rank, member.agent_pauses, /*strikes_agent=*/true);
  if (const Seconds left_at = member.process->left_at; left_at != never) {
    const Window when{left_at - history_.clock_skew(), never};
    blows_.push_back({Blow::Kind::other, when, when.earliest});
  }
}

void Losses::add_long_pauses(Rank rank, const std::vector<Spell>& pauses, bool strikes_agent) {
  const Seconds harmless = longest_harmless_pause();
  for (const Spell& pause : pauses) {
    if (pause.longest_by(never) <= harmless || pause.end.latest < generation_.formed_at) continue;
    const Seconds alarm = pause.start.earliest + harmless;
    blows_.push_back({Blow::Kind::other, pause.start, alarm, {rank}, nullptr, strikes_agent});
  }
}

Ranks Losses::nameable(Rank observer, Seconds time) const {
  Ranks ranks;
  for (const Blow& blow : blows_) ranks = std::move(ranks) | victims_for(observer, blow, time);
  return ranks;
}

Ranks Losses::victims_for(Rank observer, const Blow& blow, Seconds time) const {
  if (blow.alarm > time) return {};
  if (blow.cut == nullptr || !is_partition(*blow.cut, time)) return blow.victims;
  Ranks other_side;
  for (const Rank rank : blow.victims) {
    if (blow.cut->separates(launch_rank(observer), launch_rank(rank))) other_side.insert(rank);
  }
  return other_side;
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
    if (!blow->strikes_agent && is_news_held_back(*blow, time)) continue;
    for (const Rank rank : blow->victims) {
      if (!blow->cut || blow->cut->separates(launch_rank(observer), launch_rank(rank))) {
        ranks.insert(rank);
      }
    }
  }
  return ranks;
}

/// Only its own agent can tell of a process's exit. One that slept through it, and woke before
/// anything else could raise the alarm, has no excuse.
bool Losses::is_news_held_back(const Blow& crash, Seconds time) const {
  const Rank victim = *crash.victims.begin();
  const std::vector<int>& nodes = generation_.lineup.nodes;
  Seconds alarm_elsewhere = time;
  for (const Blow& blow : blows_) {
    if (blow.kind == Blow::Kind::crash && nodes[*blow.victims.begin()] == nodes[victim]) continue;
    alarm_elsewhere = std::min(alarm_elsewhere, blow.alarm);
  }
  return std::ranges::any_of(generation_.members[victim].agent_pauses, [&](const Spell& pause) {
    if (pause.start.earliest > time || pause.end.latest < crash.when.earliest) return false;
    return pause.start.latest >= first_alarm_ || pause.end.latest >= alarm_elsewhere;
  });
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

Ranks Losses::maybe_without_agent(Rank observer, Seconds time) const {
  Ranks ranks;
  for (const Blow& blow : blows_) {
    if (blow.strikes_agent) ranks = std::move(ranks) | victims_for(observer, blow, time);
  }
  for (Rank rank = 0; rank < generation_.size(); ++rank) {
    if (generation_.members[rank].agent_killed.earliest <= time) ranks.insert(rank);
  }
  return ranks;
}

Ranks Losses::surely_without_agent(Rank observer, Seconds from, Seconds until) const {
  Ranks ranks;
  for (const Blow& blow : blows_) {
    if (blow.cut != nullptr && blow.when.latest <= from && is_partition(*blow.cut, until)) {
      ranks = std::move(ranks) | victims_for(observer, blow, until);
    }
  }
  for (Rank rank = 0; rank < generation_.size(); ++rank) {
    const Member& member = generation_.members[rank];
    if (std::min(member.agent_killed.latest, member.destroyed.latest) <= from) ranks.insert(rank);
  }
  return ranks;
}

Ranks Losses::under_paused_agents(Seconds from, Seconds until) const {
  Ranks ranks;
  for (Rank rank = 0; rank < generation_.size(); ++rank) {
    if (was_agent_paused(generation_.members[rank], from, until)) ranks.insert(rank);
  }
  return ranks;
}

Ranks Losses::past_pause_limit(Seconds time) const {
  Ranks ranks;
  for (const Blow& blow : blows_) {
    if (blow.kind != Blow::Kind::other || blow.alarm > time) continue;
    ranks = std::move(ranks) | blow.victims;
  }
  return ranks;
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
      !under_paused_agents(first->when.earliest, time).empty() ||
      std::ranges::any_of(history_.cuts(), is_in_the_way)) {
    return {};
  }
  const bool is_silent = first->kind == Blow::Kind::silence;
  // A crash is timed from the first blow struck, and a cut from when its rules were in place.
  const Seconds skew = history_.clock_skew();
  const Seconds struck_at = is_silent ? first->when.latest - skew : first->when.earliest + skew;
  return Onset{is_silent, std::max(struck_at, generation_.formed_at)};
}

Ranks Losses::ranks_touched_by(const Cut& cut) const {
  Ranks ranks;
  for (Rank rank = 0; rank < generation_.size(); ++rank) {
    if (cut.touches(launch_rank(rank))) ranks.insert(rank);
  }
  return ranks;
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
