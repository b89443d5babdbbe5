// The path to one other host: whether it needs a detour, and the one search for a third that can
// bridge it. All links, conveyors and generations use it, and through the CallBoard the host's
// other processes share its pace and what it finds.
//
// A third can help only if the host lives, and the agents know that without a call. So the search
// is quick while the host answers them, no quicker than those answers, and slow otherwise.
#pragma once

#include <array>
#include <functional>
#include <map>
#include <optional>
#include <set>

#include "job/call_budget.hpp"
#include "job/thirds.hpp"
#include "membership/messages.hpp"

namespace relay {

class HostPath {
 public:
  /// So many thirds are tried in quick succession, and must fail before a peer is reported.
  static constexpr int first_thirds = 8;
  static constexpr Duration shortest_gap = 200ms;

  /// A third that is likely to do, and is worth one call from each link since that time.
  struct Lead {
    const AgentAddress* third = nullptr;
    Time since{};
  };

  /// A call that wants the search to take a step.
  struct Seeker {
    Time began;
    Time waiting_since;
    /// Thirds that are of no use to it now.
    std::function<bool(const AgentAddress&)> excludes;
    /// Its peer is about to be reported, so neither the budget nor the back-off holds it up.
    bool is_last_try = false;
  };

  HostPath(Thirds& thirds, CallBoard& board, CallBudget& budget, AgentId host, Duration timeout);

  /// Its agent has answered a question that was asked then, by way of `third` unless that is 0.
  void note_answer(AgentId third, Time asked_at, Time now);
  /// Whether it has lately answered one that was asked after `since`.
  bool answers(Time since, Time now) const;
  /// How long its answers have lately taken, on a path that is slow or congested.
  Duration usual_delay(Time now) const;
  CallBudget::Prospect prospect(Time since, Time now) const;

  void note_healed(Time now);
  void note_third(const AgentAddress& third, Time now);
  /// A process there has called by a detour.
  void note_detour(Time now) { detoured_since_ = detoured_since_.value_or(now); }
  /// Since when calls have taken detours to or from that host, if the last did.
  std::optional<Time> detoured_since() const { return detoured_since_; }
  /// Whether this process, its agent or a neighbour has lately needed one.
  bool needs_detours(Time now) const;
  Time healed_at() const { return shared_.healed_at; }
  /// Whether this caller is the one to see if the direct path has healed.
  bool may_scout(Time waiting_since, Time now);

  /// For a call that began then, the best first: the third that last led there, that of the agents'
  /// route, and the one that last led anywhere.
  std::array<Lead, 3> leads(Time began, Time now) const;
  /// The next third to try, or null if no step is due.
  const AgentAddress* search(const Seeker& seeker, Time now);
  void note_failure(const AgentAddress& third, Time now, bool was_reached = false);
  /// With what the thirds' failures show of which end is at fault.
  DeadLink dead_link_to(Rank peer, Time now) const;
  /// It is paused or has no room, and so must be tried again before anybody is reported.
  void owe(const AgentAddress& third) { owed_.insert(third.id); }
  void note_crowding(Time now) { shared_.crowded_at = now; }
  /// Whether its detours have lately had to take turns, so that any may end without a fault.
  bool is_crowded(Time now) const { return now < shared_.crowded_at.load() + timeout_; }
  /// Whether the leads and enough others have failed since then, and none is owed.
  bool is_exhausted(Time since, Time now) const;
  bool awaits_a_paused_third() const;
  /// The thirds have a new roster.
  void enter_generation();

 private:
  struct Trial {
    /// When it was last chosen, by the count of such choices.
    std::uint64_t turn = 0;
    std::optional<Time> failed_at;
    bool was_reached = false;
  };

  Duration gap(bool is_answering) const;
  const AgentAddress* choose(const Seeker& seeker, Time now);
  const AgentAddress& least_lately_tried() const;
  /// Null unless that host can lie between this one and the other.
  const AgentAddress* third_named(AgentId third) const;

  Thirds& thirds_;
  CallBoard::Totals& totals_;
  CallBoard::Entry& shared_;
  CallBudget& budget_;
  AgentId host_;
  Duration timeout_;
  std::optional<Time> detoured_since_;
  WaitingLine scouts_;

  // Of the last question that its agent answered.
  std::optional<Time> asked_at_;
  Time answered_at_{};
  AgentId agents_third_ = 0;
  Duration usual_delay_{};

  /// Gives the thirds an order that has nothing to do with their numbers or their racks.
  std::uint64_t salt_ = random_number();
  WaitingLine seekers_;
  /// Since a third was last found.
  int steps_ = 0;
  std::uint64_t turns_ = 0;
  Time stepped_at_{};
  Time sought_at_{};
  std::map<AgentId, Trial> trials_;
  std::set<AgentId> owed_;
};

}  // namespace relay
