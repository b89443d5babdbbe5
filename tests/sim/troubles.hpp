// What really befell one generation, which is what its processes' conclusions are held against.
#pragma once

#include <vector>

#include "cohort.hpp"

namespace relay::sim {

struct Troubles {
  Troubles(const Stage& stage, const Cohort& cohort);

  /// Whether a cut that could outlast the timeout ran next to that host.
  bool is_at_a_long_cut(int host) const;
  /// The generation's only trouble, if that is a cut for good. Otherwise null.
  const Cut* sole_cut() const;

  /// Those that did not heal well within the timeout, alone or together.
  std::vector<const Cut*> long_cuts;
  bool has_cuts = false;
  bool has_freezes = false;
  /// A process was frozen or cut off before it had any connection, and all who were to call it were
  /// lost, cut off for long or in the same plight. Nobody could leave the outcome for it.
  bool has_stranded_process = false;
  /// A freeze or a cut may have held back a leaver's farewell, so its links broke while it lived.
  bool has_delayed_leaver = false;
  /// Those that left, and whose successors in the overlay all crashed with the farewell.
  RankSet unheard_leavers;
  Time first_alarm = never;
  /// Crashes, and departures before the program's end.
  Time first_loss = never;
  Time last_loss{};
};

}  // namespace relay::sim
