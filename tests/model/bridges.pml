/* Three hosts can bridge one dead path, and one of them carries it. Each may lose its last process
 * at any time, and its agent then chooses between staying and leaving. Some agent must be left.
 *
 * A host that is vacant says so to all. The ends then report their dead path. Messages take any time,
 * but one that knows of the path waits, which outlasts those that are on their way. */

#define N 3
#define is_a_third(other) (other != self && !(known_vacant[self] & (1 << other)))
#ifdef BUG_ENDS_KEEP_QUIET
#define has_heard(host) (known_vacant[host] == vacant)
#else
#define has_heard(host) (known_vacant[host] == vacant && knows_the_path[host])
#endif
#define is_settled (has_heard(0) && has_heard(1) && has_heard(2))

byte carrier, vacant, decided, left;
byte known_vacant[N];
bit knows_the_path[N];
bool bridged_holds = true;

inline choose() {
  if
  :: knows_the_path[self] && !is_a_third(0) && !is_a_third(1) && !is_a_third(2)
  :: else -> left = left | (1 << self)
  fi;
  decided = decided | (1 << self);
  bridged_holds = left != (1 << N) - 1;
  assert(bridged_holds)
}

proctype Host(byte self) {
end:
  atomic {
    vacant = vacant | (1 << self);
    knows_the_path[self] = knows_the_path[self] || carrier == self;
    if
#ifdef BUG_ONLY_THE_CARRIER_WAITS
    :: carrier == self
#else
    :: knows_the_path[self]
#endif
    :: else -> choose(); goto chosen
    fi
  }
#ifndef BUG_NOBODY_WAITS
  is_settled;
#endif
  atomic { choose() }
chosen:
  skip
}

/* The news that reaches one agent. */
proctype Network(byte self) {
end:
  do
  :: atomic { vacant & ~known_vacant[self] & 1 -> known_vacant[self] = known_vacant[self] | 1 }
  :: atomic { vacant & ~known_vacant[self] & 2 -> known_vacant[self] = known_vacant[self] | 2 }
  :: atomic { vacant & ~known_vacant[self] & 4 -> known_vacant[self] = known_vacant[self] | 4 }
#ifndef BUG_ENDS_KEEP_QUIET
  :: atomic { vacant && !knows_the_path[self] -> knows_the_path[self] = 1 }
#endif
  od
}

init {
  byte host;
  select (carrier : 0 .. N - 1);
  for (host : 0 .. N - 1) { run Network(host) }
  /* Some hosts are vacated together, and the others once all that has settled. */
  byte started;
  do
  :: started < N -> run Host(started); started++
  :: started > 0 && started < N -> is_settled && decided == vacant && vacant == (1 << started) - 1
  :: started == N -> break
  od
}
