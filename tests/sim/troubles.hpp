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
  /// A refusal was disputed, and all who could have seen that exit and taken the dispute back were
  /// frozen or crashed. To the rest it looks just like a firewall's.
  bool has_abandoned_dispute = false;
  /// Frozen or cut off before they had any connection, while all who were to call them were lost,
  /// cut off for long or in the same plight. Nobody could leave the outcome for them.
  RankSet stranded;
  /// A freeze or a cut may have held back their farewells, so their links broke while they lived.
  RankSet delayed_leavers;
  /// Those that left, and whose neighbours in the overlay all crashed with the farewell.
  RankSet unheard_leavers;
  Time first_alarm = never;
  /// Crashes, and departures before the program's end.
  Time first_loss = never;
  Time last_loss{};
};

}  // namespace relay::sim
