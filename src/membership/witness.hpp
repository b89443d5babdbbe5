// What this process alone knows of the others' connections, and what that adds to a view. No I/O.
//
// A refused call shows that a process has exited or that a firewall answers for it. The watches
// tell which: an exit closes them in good order, and a firewall resets them or leaves them hanging.
// Some watch crosses any line that a firewall draws, so refusals are believed unless a process
// objects that one of its watches has not closed.
#pragma once

#include <set>

#include "membership/view.hpp"
#include "os/clock.hpp"

namespace relay {

class Witness {
 public:
  /// The shape must outlive it.
  Witness(const Roster& roster, const Shape& shape, Rank self);

  /// That rank has accepted this process's watch.
  void note_own_watch(Rank rank);
  /// This process has accepted that rank's watch.
  void note_guests_watch(Rank rank);
  /// There were watches with these ranks in the generation before. They stand in for this one's
  /// until an epoch is done, by when everyone's are up. `own` are those that this process dialled.
  void inherit(const RankSet& ranks, const RankSet& own = {});
  /// A firewall was sighted in the generation before. It may still be there until an epoch is done,
  /// by when calls have crossed every line.
  void inherit_sighting() { has_inherited_sighting_ = true; }
  /// That rank's kernel has closed a watch in good order.
  void note_orderly_close(Rank rank) { closed_.insert(rank); }
  /// This process was stopped for so long that it may have passed the pause limit. The others may
  /// then have gone on without it and ended, and their exits would look like crashes.
  void note_long_absence(Time now);
  void forget_long_absence() { absence_matters_until_ = {}; }

  bool has_watched(Rank rank) const { return own_watches_.contains(rank); }
  bool has_seen_close_of(Rank rank) const { return closed_.contains(rank); }
  /// Whether a refusal from that rank can only mean that it has exited.
  bool can_confirm_exit_of(Rank rank) const;
  /// Whether trouble that began then may be this process's own loss.
  bool may_be_lost(Time trouble_began) const { return trouble_began < absence_matters_until_; }
  /// Those that it has had a watch with, in either direction.
  RankSet acquaintances(bool is_an_epoch_done) const;
  /// Those of them that it dialled, whether or not the watch has been reset since.
  RankSet watched(bool is_an_epoch_done) const;

  /// Confirms or objects to each of the view's refusals. Returns whether the view grew.
  bool testify(View& view, bool is_an_epoch_done, Time trouble_began) const;

 private:
  const Shape& shape_;
  Rank self_;
  RankSet own_watches_;
  RankSet guests_watches_;
  RankSet inherited_;
  RankSet inherited_own_;
  /// For a process with no generation before: those whose watches it can't do without.
  RankSet indispensable_;
  bool has_inherited_sighting_ = false;
  std::set<Rank> closed_;
  Time absence_matters_until_{};
};

}  // namespace relay
