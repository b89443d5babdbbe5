/* One epoch on three nodes, each with a process and its agent: the endgame's waves (src/endgame),
 * the halting of the ledgers, the agents' reports and the ballots on a ruling (src/membership).
 *
 * Any node may crash at any step, or leave in good order once it has an outcome. There may also be
 * one alarm with nobody dead: an abort, a dead link or a node that is cut off. A pause needs no
 * modelling, since Spin tries every order of steps.
 *
 * The assertions are P3, P4 and P6, and that there is one decision. That every survivor gets an
 * outcome is checked as the absence of invalid end states.
 *
 * CMakeLists.txt says how the states are spent: on PUSHES, FAULTS or BALLOTS. -DCHAIN makes the
 * tree 0-1-2 instead of 0 with two children, so that node 2 is no witness and may vote early. With
 * -DINVITED the witnesses do too. With -DEXITS a node may instead lose a second process, which has
 * no part in the endgame, and its agent may tell of that early. Each -DBUG_... plants a bug. */

#define N 3
#ifdef CHAIN
#define CHILDREN(rank) (BIT(rank + 1) & EVERYONE)
#define PARENT (_pid - 1)
#define WITNESSES 3
#else
#define CHILDREN(rank) (rank == 0 -> 6 : 0)
#define PARENT 0
#define WITNESSES 7
#endif

mtype = { none, count, count_and_vote, witnesses_vote, announcement, voting, finishing, working,
          done, failed };

typedef Node {
  bit is_open = true;
  unsigned pushed : 2; unsigned delivered : 2; unsigned on_their_way_here : 2;

  /* The endgame. Sets of ranks are bit masks. */
  unsigned untold : 3; unsigned heard : 3; unsigned sum_pushed : 2; unsigned sum_delivered : 2;
  bit may_be_empty = true;
  /* The ledger. The process writes a row and then reads the flag. The agent does the reverse. */
  bit is_halted, row_voted, row_done;
  /* The agent. */
  bit has_told_of_leaver, has_given_up;
  unsigned told : 8;

  mtype wave = count, to_tell = none, half_done = none, outcome = working
}

Node node[N];
chan from_parent[N] = [2] of { mtype };
chan to_parent[N] = [1] of { byte, byte, bit };
byte previous_pushed = 255, previous_delivered;

/* The agents whose reports are final, and what those say. */
byte reported, report_done, report_possible, exited;
/* Nothing passes between these two sets of agents. */
byte side_a, side_b;

/* What only the model knows. */
byte pushes_left = PUSHES, faults_left = FAULTS, undelivered, crashed, crashed_before_any_alarm;
bool has_alarm_been_raised;
bool P3_holds = true, P4_holds = true, P6_holds = true;

#define self node[_pid]
#define gone (crashed | left)
#define is_present (!HAS(gone, _pid))
#define timed_out (HAS(side_a, _pid) -> side_b : (HAS(side_b, _pid) -> side_a : 0))
#define can_hear(agents) ((agents) & ~timed_out)

/* A ruling is the agents that it names, these bits, and those whose exits it lists. */
#define IS_DONE 8
#define IS_RULING 16
#define EXITS_OF(agents) ((agents) << 5)

/* An agent names those that have gone, and one end of a dead link if a third vouches for both. */
#ifdef BUG_SILENCE_IS_LOSS
#define named (gone | (EVERYONE & ~reported))
#else
#define is_vouched_for (EVERYONE & ~(side_a | side_b | gone))
#define named (gone | (is_vouched_for -> (side_a & gone -> 0 : side_b) : timed_out))
#endif
#define staying (EVERYONE & ~named)
#define has_majority is_quorum(staying, can_hear(left))

/* It has heard all the reports that can reach it, or only those that do not say `done`. */
#define REPORTS(choice) (can_hear(reported) & ~(choice -> report_done & ~BIT(_pid) : 0))
#define ruling_from(reports) (IS_RULING | named | EXITS_OF((reports) & exited) | \
    ((reports) & report_done -> IS_DONE : 0))
#define is_possible(reports) (((reports) & ~report_possible) == 0)
#if defined(BUG_NO_WAIT_IN_DOUBT)
#define awaited 0
#elif defined(BUG_NO_WAIT_ACROSS_A_DEAD_LINK)
#define awaited can_hear(staying)
#else
#define awaited staying
#endif
#define may_judge(reports, needed) (HAS(reported, _pid) && \
    (!is_possible(reports) || ((reports) & report_done) || (needed & ~(reports)) == 0))
/* A witness that votes uninvited knows that the epoch is complete. */
#if defined(BUG_ANY_VOTE_IS_PROOF)
#define PROVERS EVERYONE
#elif defined(INVITED)
#define PROVERS 0
#else
#define PROVERS WITNESSES
#endif
#define may_presume_done(reports) (HAS(staying, _pid) && \
    is_possible(reports) && ((reports) & PROVERS) && (awaited & ~(reports)))
#define proposal_from(reports) \
    precedent_or(reports, ruling_from(reports) | (may_presume_done(reports) -> IS_DONE : 0))
#define may_propose(reports) (has_majority && \
    (may_judge(reports, awaited) || (HAS(reported, _pid) && may_presume_done(reports))))
#define has_value may_propose(REPORTS(0))

#include "ballots.pml"
#include "early_news.pml"

#define is_running (is_present && self.half_done == none && !self.is_halted && \
                    self.outcome == working && self.untold == 0)

/* It will never be read again, and would only multiply the states. */
inline forget_endgame() {
  self.pushed = 0;
  self.delivered = 0;
  self.wave = none;
  self.may_be_empty = false;
  self.heard = 0;
  self.sum_pushed = 0;
  self.sum_delivered = 0;
  previous_pushed = (_pid == 0 -> 0 : previous_pushed);
  previous_delivered = (_pid == 0 -> 0 : previous_delivered)
}

inline tell_children(kind) {
  self.untold = CHILDREN(_pid) & (kind == witnesses_vote -> WITNESSES : EVERYONE);
  self.to_tell = (self.untold -> kind : none)
}

inline start_wave(kind) {
  self.row_voted = false;
  self.wave = kind;
  self.may_be_empty = false;
  self.sum_pushed = 0;
  self.sum_delivered = 0;
  tell_children(kind);
  self.heard = CHILDREN(_pid) & ~self.untold
}

/* All that stay have taken the one decision, so each must have the outcome that it gives. One that
 * gives up its place is excused only if it was an end of a dead link. */
inline check_agreement() {
  P6_holds = !HAS(know_decision, _pid) || HAS(decision, _pid) || (self.has_given_up && timed_out) ||
             (self.outcome == done) == ((decision & IS_DONE) != 0);
  assert(P6_holds)
}

inline return_done() {
  P3_holds = undelivered == 0 && !node[0].is_open && !node[1].is_open && !node[2].is_open;
  assert(P3_holds);
  self.outcome = done;
  forget_endgame()
}

inline accept_done() {
  return_done();
  tell_children(announcement)
}

/* The two halves of Ledger::vote() and Ledger::finish(). */
inline begin_writing(what) {
  self.half_done = what;
#ifndef BUG_FLAG_BEFORE_ROW
  write_row()
#endif
}

inline write_row() {
  self.row_voted = true;
  self.row_done = self.half_done == finishing
}

inline end_writing() {
#ifdef BUG_FLAG_BEFORE_ROW
  write_row();
#define is_refused false
#else
#define is_refused self.is_halted
#endif
  if
  :: is_refused -> self.half_done = none
  :: !is_refused && self.half_done == voting -> self.half_done = none; answer_wave()
  :: else -> self.half_done = none; accept_done()
  fi
}

inline judge_wave() {
#ifdef BUG_ONE_WAVE
#define is_final (self.sum_pushed == self.sum_delivered)
#else
#define is_final (self.wave == count_and_vote && self.sum_pushed == previous_pushed && \
                  self.sum_delivered == previous_delivered)
#endif
  if
  :: self.may_be_empty -> start_wave(witnesses_vote)
#ifdef INVITED
  :: self.may_be_empty -> begin_writing(finishing)
#endif
  :: !self.may_be_empty && self.wave == witnesses_vote -> begin_writing(finishing)
  :: !self.may_be_empty && self.wave != witnesses_vote && is_final -> start_wave(witnesses_vote)
  :: else ->
     previous_pushed = self.sum_pushed;
     previous_delivered = self.sum_delivered;
     if
     :: previous_pushed == previous_delivered -> start_wave(count_and_vote)
     :: else -> start_wave(count)
     fi
  fi
}

inline answer_wave() {
  self.sum_pushed = self.sum_pushed + self.pushed;
  self.sum_delivered = self.sum_delivered + self.delivered;
  if
  :: _pid == 0 -> judge_wave()
  :: else ->
     if
     :: !node[PARENT].is_halted ->
        to_parent[_pid] ! self.sum_pushed, self.sum_delivered, self.may_be_empty
     :: else
     fi;
     self.wave = none;
     self.may_be_empty = false;
     self.sum_pushed = 0;
     self.sum_delivered = 0
  fi
}

/* Nothing that is sent to it will be read. */
inline stop_listening() {
  self.is_halted = true;
  self.on_their_way_here = 0;
  do
  :: nempty(from_parent[_pid]) -> from_parent[_pid] ? _
  :: HAS(CHILDREN(_pid), 1) && nempty(to_parent[1]) -> to_parent[1] ? _, _, _
  :: HAS(CHILDREN(_pid), 2) && nempty(to_parent[2]) -> to_parent[2] ? _, _, _
  :: true -> break
  od
}

inline halt() {
  stop_listening();
#ifndef BUG_FLAG_BEFORE_ROW
  forget_endgame()
#endif
}

#ifdef BUG_LEAVERS_DONE_FORGOTTEN
#define knows_done self.row_done
#else
#define knows_done (self.row_done || self.has_told_of_leaver)
#endif

inline report() {
  reported = reported | BIT(_pid);
  report_done = report_done | (knows_done -> BIT(_pid) : 0);
  report_possible = report_possible | (knows_done || self.row_voted -> BIT(_pid) : 0);
  self.row_voted = false;
  self.row_done = false;
  self.has_told_of_leaver = false
}

inline tell_process() {
  if
  :: self.outcome == working && (self.told & IS_DONE) -> return_done()
  :: self.outcome == working && !(self.told & IS_DONE) ->
     P4_holds = (self.told & EVERYONE & ~(gone | side_a | side_b)) == 0 &&
                (crashed_before_any_alarm & ~self.told) == 0;
     assert(P4_holds);
     self.outcome = failed
  :: else
  fi
}

/* An agent may give its own ruling if it can't be part of a quorum. It then takes no other's word
 * that an agent has left, and so has the farewell. */
#define OWN_SIGHT (REPORTS(1) | can_hear(left))
#define may_rule_alone(reports) (is_undecided && self.told == 0 && \
    may_judge(reports, can_hear(staying)) && (!has_majority || !HAS(staying, _pid)))

/* What it has voted for may have been decided, and so comes before its own ruling. */
inline rule_alone() {
  self.told = (acceptor[_pid].value -> acceptor[_pid].value : self.told);
  tell_process()
}

#ifdef BUG_CONTRADICTED_AGENT_STAYS
#define is_contradicted false
#else
#define is_contradicted (((self.told ^ decision) & (IS_DONE | EXITS_OF(EVERYONE))) || \
    (self.told & ~decision & EVERYONE & ~gone))
#endif

inline take_decision() {
  if
  :: self.told == 0 -> self.told = decision; tell_process()
  :: else -> self.has_given_up = is_contradicted && !HAS(decision, _pid)
  fi;
  check_agreement();
  /* Early news costs nobody its place. */
  P4_holds = !self.has_given_up || timed_out;
  assert(P4_holds);
  self.told = IS_RULING
}

inline vanish() {
  resign();
  forget_endgame();
  self.untold = 0;
  self.to_tell = none;
  self.half_done = none;
  self.row_voted = false;
  self.row_done = false;
  stop_listening();
  self.told = 0;
  faults_left--
}

inline raise_alarm(one_side, other_side) {
  faults_left--;
  has_alarm_been_raised = true;
  side_a = one_side;
  side_b = other_side
}

#define may_raise_alarm (faults_left > 0 && !has_alarm_been_raised && is_present)

inline note_items() {
#ifdef BUG_ITEMS_UNNOTED
  skip
#else
  self.may_be_empty = false
#endif
}

#define steps_towards(rank) \
  :: d_step { is_running && self.is_open && pushes_left > 0 && rank != _pid -> \
       pushes_left--; self.pushed++; undelivered++; note_items(); \
       node[rank].on_their_way_here = node[rank].on_their_way_here + !node[rank].is_halted } \
  :: d_step { HAS(self.untold, rank) -> \
       if :: !node[rank].is_halted -> from_parent[rank] ! self.to_tell :: else fi; \
       self.untold = self.untold & ~BIT(rank); \
       self.to_tell = (self.untold -> self.to_tell : none) } \
  :: d_step { is_running && HAS(CHILDREN(_pid), rank) && nempty(to_parent[rank]) -> \
       to_parent[rank] ? child_pushed, child_delivered, child_is_empty; \
       self.may_be_empty = self.may_be_empty && child_is_empty; \
       self.heard = self.heard | BIT(rank); \
       self.sum_pushed = self.sum_pushed + child_pushed; \
       self.sum_delivered = self.sum_delivered + child_delivered } \
  :: d_step { may_raise_alarm && rank != _pid -> raise_alarm(BIT(_pid), BIT(rank)) }

#define steps_with_farewells(set) \
  :: d_step { may_ask_to_accept(set) && may_propose(REPORTS(0)) -> \
       farewells = set; own_value = proposal_from(REPORTS(0)); \
       wait_for_the_kernels(); ask_to_accept() } \
  :: d_step { may_ask_to_accept(set) && may_propose(REPORTS(1)) -> \
       farewells = set; own_value = proposal_from(REPORTS(1)); \
       wait_for_the_kernels(); ask_to_accept() } \
  :: d_step { may_decide(set) -> decide(); take_decision() }

hidden byte child_pushed, child_delivered, child_is_empty;

#define is_last_wave \
    (self.wave == witnesses_vote || (self.wave == count_and_vote && !HAS(WITNESSES, _pid)))
#ifdef BUG_NO_EARLY_VOTE
#define must_vote is_last_wave
#elif defined(INVITED)
#define must_vote (is_last_wave || self.may_be_empty)
#else
#define must_vote (is_last_wave || (self.may_be_empty && !HAS(WITNESSES, _pid)))
#endif

#define is_at_rest (is_running && !self.is_open && self.heard == CHILDREN(_pid))
#define has_outcome(rank) (HAS(gone, rank) || node[rank].outcome != working)
#define could_win (is_quorum(can_hear(EVERYONE & ~gone), can_hear(left)))

active [N] proctype relay() {
  do
  steps_towards(0)
  steps_towards(1)
  steps_towards(2)

  /* The application. A delivery may lead it to push again, as under Ending::when_quiet. */
  :: d_step { is_running && self.is_open -> self.is_open = false }
  :: d_step { is_running && self.on_their_way_here > 0 ->
       self.on_their_way_here--; self.delivered++; undelivered--; self.is_open = true }

  /* The endgame. */
  :: d_step { is_running && from_parent[_pid] ? [count] ->
       from_parent[_pid] ? _; start_wave(count) }
  :: d_step { is_running && from_parent[_pid] ? [count_and_vote] ->
       from_parent[_pid] ? _; start_wave(count_and_vote) }
  :: d_step { is_running && from_parent[_pid] ? [witnesses_vote] ->
       from_parent[_pid] ? _; start_wave(witnesses_vote) }
  :: d_step { is_running && from_parent[_pid] ? [announcement] ->
       from_parent[_pid] ? _; begin_writing(finishing) }
  :: d_step { is_at_rest && self.wave != none && !must_vote -> answer_wave() }
  :: d_step { is_at_rest && self.wave != none && must_vote -> begin_writing(voting) }
  /* The root may take the long way after all, so that searches without pushes cover both. */
  :: d_step { _pid == 0 && is_at_rest && self.may_be_empty ->
       self.may_be_empty = false; answer_wave() }
  :: d_step { self.half_done != none -> end_writing(); check_agreement() }

  /* The agent. */
  :: d_step { is_running && can_hear(left & report_done) ->
       self.has_told_of_leaver = true; accept_done() }
#ifdef BUG_ROWS_BEFORE_FLAG
  :: d_step { is_present && has_alarm_been_raised && !HAS(reported, _pid) -> report() }
  :: d_step { HAS(reported, _pid) && !self.is_halted -> halt() }
#else
  /* One step will do: a row that is written between the two might as well have come before both. */
  :: d_step { has_alarm_been_raised && !self.is_halted -> halt(); report() }
#endif
  :: d_step { may_rule_alone(REPORTS(0)) -> self.told = ruling_from(REPORTS(0)); rule_alone() }
  :: d_step { may_rule_alone(OWN_SIGHT) -> self.told = ruling_from(OWN_SIGHT); rule_alone() }
  steps_of_early_news

  /* The ballots. */
  steps_of_ballot(1)
  steps_of_ballot(2)
#if BALLOTS > 1
  steps_of_ballot(3)
#endif
  steps_with_farewells(FAREWELLS(0))
  steps_with_farewells(FAREWELLS(1))
  steps_with_farewells(FAREWELLS(2))
  steps_with_farewells(FAREWELLS(3))
  :: d_step { is_undecided && HAS(reported, _pid) && can_hear(know_decision & ~gone) ->
       learn(); take_decision() }

  /* Faults. */
  :: d_step { faults_left > 0 && is_present && crashed == 0 ->
       vanish();
       crashed = BIT(_pid);
       crashed_before_any_alarm = (has_alarm_been_raised -> 0 : crashed);
       has_alarm_been_raised = true }
  :: d_step { faults_left > 0 && is_present && self.outcome != working ->
       if
       :: !HAS(reported, _pid) -> report()
       :: else
       fi;
       vanish();
       left = left | BIT(_pid) }
#ifdef EXITS
  :: d_step { faults_left > 0 && is_present && !HAS(exited, _pid) ->
       exited = exited | BIT(_pid); raise_alarm(side_a, side_b) }
#else
  :: d_step { may_raise_alarm -> raise_alarm(0, 0) }
#endif
  :: d_step { may_raise_alarm -> raise_alarm(BIT(_pid), EVERYONE - BIT(_pid)) }
  :: d_step { faults_left > 0 -> faults_left = 0 }

  :: atomic { timeout && may_start_last_ballot && could_win && self.outcome == working ->
       d_step { start_ballot(BALLOTS + 1) } }
  :: timeout && has_outcome(0) && has_outcome(1) && has_outcome(2) -> break
  od
}
