// What the faults allow and oblige one member of a generation to be told. This is the contract's
// definition of "lost".
#pragma once

#include <optional>
#include <vector>

#include "check/history.hpp"

namespace chaos {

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
  /// Those who were struck after the first loss, over whom two lists of one side may differ.
  Ranks struck_later() const;

  bool has_passed_pause_limit(Rank rank, Seconds time) const;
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
  };

  void add_blows_of(Rank rank);
  Ranks newcomers_to_a_rival() const;
  Ranks gone_on_without(Rank observer) const;
  Ranks cut_apart_while_gathering(Rank observer) const;
  Ranks blamed_for(const Cut& cut, Rank observer) const;
  Ranks ranks_touched_by(const Cut& cut) const;
  Seconds alarm_of(const Cut& cut) const;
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
