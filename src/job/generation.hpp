// One generation of a job, as the application's thread and the control thread both see it. Only the
// ledger ever changes, and that has a lock of its own.
#pragma once

#include <functional>
#include <utility>

#include "membership/ledger.hpp"
#include "membership/roster.hpp"

namespace relay {

class Generation {
 public:
  Generation(Roster members, Rank own_rank, std::function<void()> on_cause)
      : roster(std::move(members)),
        shape(roster.shape()),
        self(own_rank),
        ledger(std::move(on_cause)) {}

  const Member& own_entry() const { return roster.members[self]; }

  const Roster roster;
  const Shape shape;
  const Rank self;
  Ledger ledger;
};

}  // namespace relay
