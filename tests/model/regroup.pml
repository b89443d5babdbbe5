/* The ballots on the next generation, among four agents, so that a half may be a quorum. Each wants
 * a succession of its own, and any two may leave in good order at any step. A crash or a cut needs
 * no modelling: to the others it is a pause that has not ended. There must be one decision,
 * also if an agent infers it from having accepted a value whose proposer makes a quorum with it.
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

/* Who has asked for each ballot's value to be accepted, and so has accepted it. */
byte proposer[BALLOTS + 2];
#define note_proposer(number) proposer[number] = BIT(_pid)

#include "ballots.pml"

#ifdef BUG_ANY_ACCEPTANCE_DECIDES
#define is_known_to_be_chosen true
#else
#define is_known_to_be_chosen is_quorum(BIT(_pid) | proposer[acceptor[_pid].accepted], 0)
#endif

inline take_own_vote_for_the_decision() {
  one_decision_holds = decision == 0 || decision == acceptor[_pid].value;
  assert(one_decision_holds);
  decision = acceptor[_pid].value;
  learn()
}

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
  :: d_step { is_undecided && acceptor[_pid].accepted > 0 && is_known_to_be_chosen ->
       take_own_vote_for_the_decision() }
  :: d_step { is_present && COUNT(left) < 2 -> resign(); left = left | BIT(_pid) }
  od
}
