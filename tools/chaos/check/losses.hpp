// What the faults allow and oblige one member of a generation to be told. This is the contract's
// definition of "lost".
#pragma once

#include <limits>

#include <optional>
#include <vector>

#include "check/history.hpp"

namespace chaos {

inline constexpr int any_epoch = std::numeric_limits<int>::max();

/// Ranks are those of the generation.
class Losses {
 public:
  Losses(const History& history, const Generation& generation);

  /// Those whom `observer` may name at that time because of a fault.
  Ranks nameable(Rank observer, Seconds time) const;
  /// Those who had been killed by then.
  Ranks killed_by(Seconds time) const;
  /// Those who had left in good order by then, without having ended that epoch.
  Ranks left_before(int epoch, Seconds time) const;
  /// Those whom `observer` must name if it is told at that time. Losses that struck while the first
  /// was being settled are not among them.
  Ranks due(Rank observer, Seconds time) const;
  /// The dead link that alone explains a failure at that time. One of its ends must be named.
  const Cut* lone_dead_link(Seconds time) const;
  /// Those whose agent may by then have been dead, or lost to `observer`.
  Ranks maybe_without_agent(Rank observer, Seconds time) const;
  /// Those whose agent was dead, or out of `observer`'s reach, for all of that time.
  Ranks surely_without_agent(Rank observer, Seconds from, Seconds until) const;
  /// Those whose agent may have been paused at some point of that time.
  Ranks under_paused_agents(Seconds from, Seconds until) const;
  /// Those who may by then have been paused for longer than the pause limit.
  Ranks past_pause_limit(Seconds time) const;
  /// No fault can have been noticed before this.
  Seconds first_alarm() const { return first_alarm_; }

  bool may_link_have_broken(Seconds time) const;
  bool were_cut_apart(Rank one, Rank other, Seconds time) const;
  bool is_any_cut_long(Seconds time) const;

  struct Onset {
    bool is_silent = false;
    Seconds time = 0;
  };
  /// The fault behind a failure at that time, if it was one crash or one lasting silence, and no
  /// other fault or pause can have held up the news.
  std::optional<Onset> sole_onset(Seconds time) const;

 private:
  struct Blow {
    enum class Kind { crash, silence, other };

    Kind kind;
    Window when;
    /// The earliest that it may raise the alarm.
    Seconds alarm;
    Ranks victims;
    const Cut* cut = nullptr;
    /// It strikes the victims' agent, and not only them.
    bool strikes_agent = false;
  };

  void add_blow_of(const Cut& cut);
  /// Until then some node surely reached both sides, and those of the cuts that led up to it.
  Seconds bridged_until(const Cut& cut) const;
  /// When it first died, left, was touched by a cut or began a pause that may have cost it.
  Seconds untroubled_until(Rank rank, Seconds since) const;
  Seconds longest_harmless_pause() const;
  void add_blows_of(Rank rank);
  void add_long_pauses(Rank rank, const std::vector<Spell>& pauses, bool strikes_agent);
  /// Those of its victims whom `observer` may name at that time.
  Ranks victims_for(Rank observer, const Blow& blow, Seconds time) const;
  bool is_news_held_back(const Blow& crash, Seconds time) const;
  Ranks ranks_touched_by(const Cut& cut) const;
  /// Whether it splits the whole generation in two, and still does at that time.
  bool is_partition(const Cut& cut, Seconds time) const;
  std::vector<const Blow*> blows_by(Seconds time) const;
  Rank launch_rank(Rank rank) const { return generation_.members[rank].launch_rank; }

  const History& history_;
  const Generation& generation_;
  std::vector<Blow> blows_;
  /// Whatever had certainly struck by this time belongs to the first loss.
  Seconds first_alarm_ = never;
};

}  // namespace chaos
