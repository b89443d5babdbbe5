/* One epoch of three processes: the endgame's waves (src/endgame), the ledger, and the gossip that
 * settles a failure (src/membership). Any process may crash at any step, and one alarm may be
 * raised with nobody lost. A pause needs no modelling, since Spin tries every order of steps.
 *
 * The assertions are P3, P4 and P6. That every survivor gets an outcome is checked as the absence
 * of invalid end states.
 *
 * -DNO_FAULTS leaves out the crash and the alarm, and spends the states on more items instead.
 * -DCHAIN makes the tree 0-1-2 instead of 0 with two children. Each -DBUG_... plants a bug. */

#define N 3
#define EVERYONE 7
#define BIT(rank) (1 << (rank))
#ifdef CHAIN
#define CHILDREN(rank) (BIT(rank + 1) & EVERYONE)
#else
#define CHILDREN(rank) (rank == 0 -> 6 : 0)
#endif

#ifdef NO_FAULTS
#define PUSHES 3
#define HAS_FAULTS false
#else
#define PUSHES 1
#define HAS_FAULTS true
#endif

mtype = { none, count, count_and_vote, announcement, working, done, failed };

typedef Process {
  bool is_open = true;
  byte pushed, delivered, on_their_way_here;

  /* The endgame. Sets of ranks are bit masks. */
  mtype wave = count;
  mtype to_tell = none;
  byte untold, heard, sum_pushed, sum_delivered;

  /* The ledger. Once it is halted, `is_possible` and `is_done` are also the gossip's. */
  bool is_halted, is_possible, is_done;

  /* Membership. */
  byte exited, lost, answered;
  bool has_verdict;
  byte verdict;

  mtype outcome = working
}

Process process[N];
chan from_parent[N] = [2] of { mtype };
chan to_parent[N] = [1] of { byte, byte };
byte previous_pushed = 255, previous_delivered;

/* What only the model knows. */
byte pushes_left = PUSHES, undelivered, crashed, crashed_before_any_alarm;
bool has_alarm_been_raised;

#define self process[_pid]
#define is_alive (!(crashed & BIT(_pid)))
#define is_running (is_alive && !self.is_halted && !self.is_done && self.untold == 0)

inline start_wave(kind) {
  self.is_possible = false;
  self.wave = kind;
  self.heard = 0;
  self.sum_pushed = 0;
  self.sum_delivered = 0;
  self.to_tell = kind;
  self.untold = CHILDREN(_pid)
}

inline finish() {
  self.is_done = true;
  self.wave = none;
  self.to_tell = announcement;
  self.untold = CHILDREN(_pid)
}

inline judge_wave() {
#ifdef BUG_ONE_WAVE
#define is_final (self.sum_pushed == self.sum_delivered)
#else
#define is_final (self.wave == count_and_vote && self.sum_pushed == previous_pushed && \
                  self.sum_delivered == previous_delivered)
#endif
  if
  :: is_final -> finish()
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
  self.is_possible = (self.wave == count_and_vote);
  self.sum_pushed = self.sum_pushed + self.pushed;
  self.sum_delivered = self.sum_delivered + self.delivered;
  if
  :: _pid == 0 -> judge_wave()
  :: else ->
     to_parent[_pid] ! self.sum_pushed, self.sum_delivered;
     self.wave = none;
     self.sum_pushed = 0;
     self.sum_delivered = 0
  fi
}

/* It will never be read again, and would only multiply the states. */
inline forget_endgame() {
  self.pushed = 0;
  self.delivered = 0;
  self.wave = none;
  self.heard = 0;
  self.sum_pushed = 0;
  self.sum_delivered = 0;
  previous_pushed = (_pid == 0 -> 0 : previous_pushed);
  previous_delivered = (_pid == 0 -> 0 : previous_delivered)
}

inline halt() {
  forget_endgame();
  has_alarm_been_raised = true;
  self.is_halted = true;
  self.answered = self.answered | BIT(_pid)
}

/* A roll call starts afresh whenever the view grows. */
inline grow_view(more_exited, more_lost) {
  if
  :: (more_exited & ~self.exited) || (more_lost & ~self.lost) ->
     self.exited = self.exited | more_exited;
     self.lost = self.lost | more_lost;
     self.answered = BIT(_pid)
  :: else
  fi
}

#define shares_view(other) (other.exited == self.exited && other.lost == self.lost)

/* What a crashed process said last may still arrive, until it is named lost. */
#define has_news(rank, other) (other.is_halted && !(self.lost & BIT(rank)) && \
    (!self.is_halted || (other.is_done && !self.is_done) || \
     (!other.is_possible && self.is_possible) || (other.has_verdict && !self.has_verdict) || \
     (other.exited & ~self.exited) || (other.lost & ~self.lost) || \
     (shares_view(other) && (other.answered & ~self.answered))))

inline hear_gossip(other) {
  halt();
  self.is_done = self.is_done || other.is_done;
  self.is_possible = self.is_possible && other.is_possible;
  self.verdict = (self.has_verdict -> self.verdict : other.verdict);
  self.has_verdict = self.has_verdict || other.has_verdict;
  grow_view(other.exited, other.lost);
  self.answered = self.answered | (shares_view(other) -> other.answered : 0)
}

/* A live process is present on the word of its kernel, whether or not it has answered. */
#define is_roll_call_complete ((crashed & ~(self.exited | self.answered)) == 0)
#ifdef BUG_SILENCE_IS_LOSS
#define named (self.exited | (EVERYONE & ~self.answered))
#else
#define named self.exited
#endif
#ifdef BUG_NO_WAIT_IN_DOUBT
#define have_all_answered true
#else
#define have_all_answered ((self.answered | self.lost) == EVERYONE)
#endif

#define is_nobody_open (!process[0].is_open && !process[1].is_open && !process[2].is_open)
#define survivor_has(rank, result) (!(crashed & BIT(rank)) && process[rank].outcome == result)
#define some_survivor_has(result) \
    (survivor_has(0, result) || survivor_has(1, result) || survivor_has(2, result))

inline return_done() {
  P3_holds = undelivered == 0 && is_nobody_open;
  assert(P3_holds);
  P6_holds = !some_survivor_has(failed);
  assert(P6_holds);
  self.outcome = done
}

inline return_failed() {
  P4_holds = (self.verdict & ~crashed) == 0 && (crashed_before_any_alarm & ~self.verdict) == 0;
  assert(P4_holds);
  P6_holds = !some_survivor_has(done);
  assert(P6_holds);
  self.outcome = failed
}

bool P3_holds = true, P4_holds = true, P6_holds = true;

#define steps_towards(rank) \
  :: d_step { is_running && self.is_open && pushes_left > 0 && rank != _pid -> \
       pushes_left--; self.pushed++; undelivered++; process[rank].on_their_way_here++ } \
  :: d_step { is_alive && (self.untold & BIT(rank)) -> \
       from_parent[rank] ! self.to_tell; self.untold = self.untold & ~BIT(rank) } \
  :: d_step { is_running && (CHILDREN(_pid) & BIT(rank)) && nempty(to_parent[rank]) -> \
       to_parent[rank] ? child_pushed, child_delivered; \
       self.heard = self.heard | BIT(rank); \
       self.sum_pushed = self.sum_pushed + child_pushed; \
       self.sum_delivered = self.sum_delivered + child_delivered; \
       child_pushed = 0; child_delivered = 0 } \
  :: d_step { is_alive && rank != _pid && has_news(rank, process[rank]) -> \
       hear_gossip(process[rank]) }

active [N] proctype relay() {
  byte child_pushed, child_delivered;
  do
  steps_towards(0)
  steps_towards(1)
  steps_towards(2)

  /* The application. A delivery may lead it to push again, as under Ending::when_quiet. */
  :: d_step { is_running && self.is_open -> self.is_open = false }
  :: d_step { is_running && self.on_their_way_here > 0 ->
       self.on_their_way_here--; self.delivered++; undelivered--; self.is_open = true }
  :: d_step { is_alive && self.outcome == working && self.is_done -> return_done() }
  :: d_step { is_alive && self.outcome == working && !self.is_done && self.has_verdict &&
              !self.is_possible -> return_failed() }

  /* The endgame. */
  :: d_step { is_running && from_parent[_pid] ? [count] ->
       from_parent[_pid] ? _; start_wave(count) }
  :: d_step { is_running && from_parent[_pid] ? [count_and_vote] ->
       from_parent[_pid] ? _; start_wave(count_and_vote) }
  :: d_step { is_running && from_parent[_pid] ? [announcement] -> from_parent[_pid] ? _; finish() }
  :: d_step { is_running && !self.is_open && self.wave != none && self.heard == CHILDREN(_pid) ->
       answer_wave() }

  /* Membership. */
  :: d_step { is_alive && (crashed & ~self.exited) -> halt(); grow_view(crashed, 0) }
  :: d_step { is_alive && self.is_halted && is_roll_call_complete &&
              (!self.has_verdict || self.exited != self.lost) ->
       self.verdict = (self.has_verdict -> self.verdict : named);
       self.has_verdict = true;
       grow_view(0, self.exited) }
  :: d_step { is_alive && self.has_verdict && self.is_possible && !self.is_done &&
              have_all_answered -> self.is_possible = false }

  /* Faults. */
  :: d_step { HAS_FAULTS && crashed == 0 ->
       forget_endgame();
       self.untold = 0;
       crashed = BIT(_pid);
       crashed_before_any_alarm = (has_alarm_been_raised -> 0 : crashed) }
  :: d_step { HAS_FAULTS && is_alive && !has_alarm_been_raised -> halt() }

  :: timeout && (!is_alive || self.outcome != working) -> break
  od
}
