/* The ballots on the next generation, among four agents, so that a half may be a quorum. Each wants
 * a succession of its own, and any two may leave in good order at any step. A crash or a cut needs
 * no modelling: to the others it is a pause that has not ended. There must be one decision.
 *
 * The agents in the mask NAMED are those of the decided ruling, and do not count. With NAMED 0 this
 * is also the ballot on the ruling, which shows that all who know that decision have the same mask. */

#define N 4
#define is_present (!HAS(left, _pid))
#define can_hear(agents) (agents)
#define has_value true

#ifndef NAMED
#define NAMED 0
#endif
#if defined(BUG_EARLY_LIST_COUNTS)
/* The named have told a list of their own, with the other side in it. */
#define uncounted (HAS(NAMED, _pid) -> EVERYONE & ~NAMED : NAMED)
#elif defined(BUG_PROPOSAL_WITHOUT_THE_RULING)
#define uncounted (HAS(NAMED, _pid) -> 0 : NAMED)
#else
#define uncounted NAMED
#endif

#include "ballots.pml"

#define steps_with_farewells(set) \
  :: d_step { may_ask_to_accept(set) -> farewells = set; own_value = _pid + 1; ask_to_accept() } \
  :: d_step { may_decide(set) -> decide() }

active [N] proctype agent() {
end:
  do
  steps_of_ballot(1)
  steps_of_ballot(2)
  steps_of_ballot(3)
  steps_with_farewells(FAREWELLS(0))
  steps_with_farewells(FAREWELLS(1))
  steps_with_farewells(FAREWELLS(2))
  steps_with_farewells(FAREWELLS(3))
  :: d_step { is_present && COUNT(left) < 2 -> resign(); left = left | BIT(_pid) }
  od
}
