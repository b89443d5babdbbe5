// What this process alone knows of the others' connections, and what that adds to a view. No I/O.
//
// A refused call shows that a process has exited or that a firewall answers for it. The watches
// tell which: an exit closes them in good order, and a firewall resets them or leaves them hanging.
// Some watch crosses any line that a firewall draws, so refusals are believed unless a process
// objects that one of its watches or tethers has not closed.
//
// That is enough for a list, but not for a quorum: the connections that cross the line may all
// have closed. An exit is witnessed only on its own node, or by the close of a watch or a tether.
#pragma once

#include <map>
#include <set>

#include "membership/view.hpp"
#include "os/clock.hpp"

namespace relay {

/// The state of the idle connection with one process. See job/tethers.hpp.
enum class Tether {
  none,
  open,
  /// In good order, so the process has exited or left without having named this one lost.
  closed,
};

/// How a call has shown that a process is not at its address. The later say more.
enum class Refusal {
  /// From a kernel, a firewall, or a stranger that failed the handshake.
  anonymous,
  /// A holder of the job's secret has the port, and has said that it is not the one called.
  by_newcomer,
};

/// Whether there is to be a tether between the two, which `self` dials.
bool dials_tether(const Roster& roster, Rank self, Rank other);

class Witness {
 public:
  /// The shape must outlive it.
  Witness(const Shape& shape, Rank self) : shape_(shape), self_(self) {}

  /// That rank has accepted this process's watch.
  void note_own_watch(Rank rank);
  /// It dialled watches to these ranks in the generation before. They stand in for this one's until
  /// an epoch is done, by when everyone's are up.
  void inherit(const RankSet& watched) { inherited_ = watched; }
  /// A firewall was sighted in the generation before. It may still be there until an epoch is done,
  /// by when calls have crossed every line.
  void inherit_sighting() { has_inherited_sighting_ = true; }
  /// That rank's kernel has closed a watch in good order.
  void note_orderly_close(Rank rank) { closed_.insert(rank); }
  void note_tether(Rank rank, Tether state) { tethers_[rank] = state; }
  /// This process was stopped for so long that it may have passed the pause limit. The others may
  /// then have gone on without it and ended, and their exits would look like crashes.
  void note_long_absence(Time now);
  void forget_long_absence() { absence_matters_until_ = {}; }

  bool has_watched(Rank rank) const { return own_watches_.contains(rank); }
  bool has_seen_close_of(Rank rank) const { return closed_.contains(rank); }
  /// Whether a refusal from that rank can only mean that it has exited.
  bool can_confirm_exit_of(Rank rank) const;
  /// Whether a refusal from that rank may yet end as a witnessed exit: this process has seen one
  /// of its connections close, or another that has may confirm the refusal.
  bool may_prove_an_exit(Rank rank, const View& view) const;
  /// For a rank whose port a newcomer has. True for a moment from the first time that this is
  /// asked, if their tether is open: its close may be on its way.
  bool waits_for_close_of(Rank rank, Time now);
  /// Whether trouble that began then may be this process's own loss.
  bool may_be_lost(Time trouble_began) const { return trouble_began < absence_matters_until_; }
  /// Those that it dialled a watch to, whether or not that has been reset since.
  RankSet watched(bool is_an_epoch_done) const;
  /// Whether it has a tether that should close, if the view's refusals are indeed exits.
  bool expects_a_close(const View& view) const;

  /// Confirms or objects to each of the view's refusals. Returns whether the view grew.
  bool testify(View& view, bool is_an_epoch_done, Time trouble_began) const;

 private:
  Tether tether_with(Rank rank) const;
  /// Of a watch or a tether, in good order.
  bool has_seen_any_close_of(Rank rank) const;

  const Shape& shape_;
  Rank self_;
  RankSet own_watches_;
  RankSet inherited_;
  bool has_inherited_sighting_ = false;
  std::set<Rank> closed_;
  std::map<Rank, Tether> tethers_;
  std::map<Rank, Time> replaced_at_;
  Time absence_matters_until_{};
};

}  // namespace relay
