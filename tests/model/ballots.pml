/* One instance of src/membership/paxos.hpp, with its rule for agents that leave, and the quorum of
 * electorate.hpp. Sets of agents are bit masks, and 0 is no value.
 *
 * A proposal stays in the network for good, so it may come late, twice or never. A vote is heard at
 * once or never: one that came late would only hold its leader back, and that may dawdle anyway.
 *
 * The model that includes this defines N (at most 4), BALLOTS, is_present, can_hear(agents) and
 * has_value, and lets at most two agents leave. */

#define EVERYONE ((1 << N) - 1)
#define BIT(agent) (1 << (agent))
#define HAS(set, agent) (((set) >> (agent)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3))
#define LOWEST(set) ((set) & -(set))

#ifdef BUG_ANY_HALF
#define wins_tie(voters, counted) (voters)
#else
#define wins_tie(voters, counted) ((voters) & LOWEST(counted))
#endif
#define is_majority(voters, counted) (2 * COUNT(voters) > COUNT(counted) || \
    (2 * COUNT(voters) == COUNT(counted) && wins_tie(voters, counted)))
/* Those that this agent leaves out of every quorum, although they may still vote and lead. */
#ifndef uncounted
#define uncounted 0
#endif
#define is_quorum(voters, gone) \
    is_majority((voters) & ~((gone) | uncounted), EVERYONE & ~((gone) | uncounted))

typedef Acceptor { unsigned promised : 3; unsigned accepted : 3; unsigned value : 8 }

/* What its leader knows. Until `is_accepting`, `value` is that of the ballot `latest`. */
typedef Ballot {
  unsigned leader : 4; unsigned voters : 4; unsigned latest : 3; unsigned value : 8;
  bit is_started, is_accepting
}

Acceptor acceptor[N];
/* Numbered from 1. The last is kept until all else has stopped, and stands for the back-off. */
Ballot ballots[BALLOTS + 1];
#define ballot(number) ballots[(number) - 1]

#ifndef note_proposer
#define note_proposer(number) skip
#endif

byte left, decision, know_decision;
bool one_decision_holds = true;
hidden byte farewells, own_value, leaver, own;

#define is_undecided (is_present && !HAS(know_decision, _pid))
#define promised_here acceptor[_pid].promised
#define is_leading (promised_here > 0 && ballot(promised_here).leader == BIT(_pid))

/* A leader that is outbid, done or gone forgets what would only multiply the states. */
inline resign() {
  if
  :: is_leading ->
     own = promised_here;
     ballot(own).leader = 0;
     ballot(own).voters = 0;
     ballot(own).latest = 0;
     ballot(own).value = (ballot(own).is_accepting -> ballot(own).value : 0)
  :: else
  fi
}

inline note_value(number, agent) {
  if
  :: !ballot(number).is_accepting && acceptor[agent].accepted > ballot(number).latest ->
     ballot(number).latest = acceptor[agent].accepted;
     ballot(number).value = acceptor[agent].value
  :: else
  fi
}

inline promise(number) {
  resign();
  promised_here = number
}

inline be_heard(number) {
  if
  :: ballot(number).leader != 0 ->
     ballot(number).voters = ballot(number).voters | BIT(_pid);
     note_value(number, _pid)
  :: else
  fi
}

inline accept(number) {
  acceptor[_pid].accepted = number;
  acceptor[_pid].value = ballot(number).value;
  be_heard(number)
}

inline start_ballot(number) {
  promise(number);
  ballot(number).is_started = true;
  ballot(number).leader = BIT(_pid);
  be_heard(number)
}

#define may_hear(number) (is_undecided && ballot(number).is_started && \
    (ballot(number).leader == 0 || can_hear(ballot(number).leader)))

#define steps_of_ballot(number) \
  :: d_step { number <= BALLOTS && is_undecided && !ballot(number).is_started && \
              promised_here < number && has_value -> start_ballot(number) } \
  :: d_step { number <= BALLOTS && may_hear(number) && promised_here < number -> promise(number) } \
  :: d_step { may_hear(number) && promised_here < number && !ballot(number).is_accepting -> \
       promise(number); be_heard(number) } \
  :: d_step { may_hear(number) && promised_here <= number && ballot(number).is_accepting && \
              acceptor[_pid].accepted < number -> promise(number); accept(number) }

/* Each set of farewells that a leader may have heard. */
#define FAREWELLS(choice) \
    ((choice & 1 -> LOWEST(left) : 0) | (choice & 2 -> left - LOWEST(left) : 0))

/* A farewell with a later promise in it outbids the leader. */
#ifdef BUG_LEAVERS_PROMISE_IGNORED
#define outbids(agent) false
#else
#define outbids(agent) (agent < N && acceptor[agent % N].promised > promised_here)
#endif
#define outbidders (outbids(0) | outbids(1) << 1 | outbids(2) << 2 | outbids(3) << 3)

#define has_quorum(set) (is_present && is_leading && can_hear(set) == (set) && \
    ((set) & outbidders) == 0 && is_quorum(ballot(promised_here).voters, set))
#define may_ask_to_accept(set) (has_quorum(set) && !ballot(promised_here).is_accepting)
#define may_decide(set) (has_quorum(set) && ballot(promised_here).is_accepting)

/* Set `farewells` and `own_value` first, since an inline takes no conditional as an argument. */
inline ask_to_accept() {
  own = promised_here;
#ifndef BUG_LEAVERS_VALUE_IGNORED
  for (leaver : 0 .. N - 1) {
    if
    :: HAS(farewells, leaver) -> note_value(own, leaver)
    :: else
    fi
  }
#endif
  ballot(own).value = (ballot(own).latest > 0 -> ballot(own).value : own_value);
  ballot(own).is_accepting = true;
  note_proposer(own);
  ballot(own).latest = 0;
  ballot(own).voters = 0;
  accept(own)
}

inline learn() {
  resign();
  know_decision = know_decision | BIT(_pid)
}

inline decide() {
  one_decision_holds = decision == 0 || decision == ballot(promised_here).value;
  assert(one_decision_holds);
  decision = ballot(promised_here).value;
  learn()
}

#define may_start_last_ballot (is_undecided && !ballot(BALLOTS + 1).is_started && has_value)
