/* When an agent complains of a peer, given that two other hosts could pass its messages on.
 *
 * Time moves in ticks. Before each, a path may die or heal, and a third may pause or wake. The two
 * thirds always reach each other. A paused third's kernel still acknowledges, but it passes nothing
 * on and says nothing. The peer's own pause makes no difference, since only its kernel is asked. */

#define TIMEOUT 3
#define OLDER(age) ((age) < TIMEOUT + 2 -> (age) + 1 : (age))
#define LEAST(one, other) ((one) < (other) -> (one) : (other))

bit is_direct = 1, to_third[2] = 1, from_third[2] = 1, is_paused[2];
byte changes;

/* Each third's silence from the peer, as its detector has it. */
byte silence[2];
/* The agent's clocks: since any host on its side reached the peer, and since it had a route. */
byte unreached, unrouted;
bit complains;

/* What was really so: ticks without a working route, and with the peer cut off from everybody. */
byte truly_unrouted, truly_cut_off;
bool accuracy_holds = true, P5_holds = true, P4_holds = true;

#define is_asked(third) (to_third[third] && !is_paused[third])
#define is_on_our_side(third) (!is_paused[third] && (to_third[third] || is_asked(1 - (third))))
#define bridges(third) (is_asked(third) && from_third[third])
#define reaches(third) (is_on_our_side(third) && from_third[third])
#define may_bridge(third) (to_third[third] && is_paused[third])
#define would_bridge(third) (may_bridge(third) && from_third[third])
#define EITHER(test) (test(0) || test(1))

inline hear(third) {
#ifdef BUG_HEARSAY_COUNTS
  silence[third] = (is_asked(third) -> LEAST(silence[third], unreached) : silence[third]);
  unreached = (is_asked(third) && silence[third] < TIMEOUT -> 0 : unreached);
  unrouted = (is_asked(third) && silence[third] < TIMEOUT -> 0 : unrouted);
#endif
#ifdef BUG_DETOURS_ACKNOWLEDGEMENT_COUNTS
  unreached = (to_third[third] -> 0 : unreached);
  unrouted = (to_third[third] -> 0 : unrouted);
#endif
  unreached = (is_on_our_side(third) -> LEAST(unreached, silence[third]) : unreached)
}

active proctype Agent() {
  bit third, waits;
  do
  :: atomic { changes < CHANGES ->
       changes++;
       select (third : 0 .. 1);
       if
       :: is_direct = !is_direct
       :: to_third[third] = !to_third[third]
       :: from_third[third] = !from_third[third]
       :: is_paused[third] = !is_paused[third]
       fi;
       third = 0
     }
  :: d_step { !complains ->
       silence[0] = (from_third[0] -> 0 : OLDER(silence[0]));
       silence[1] = (from_third[1] -> 0 : OLDER(silence[1]));
       unreached = (is_direct -> 0 : OLDER(unreached));
#ifdef BUG_ONE_THIRD_ONLY
       unrouted = (is_direct || bridges(0) -> 0 : OLDER(unrouted));
#else
       unrouted = (is_direct || EITHER(bridges) -> 0 : OLDER(unrouted));
#endif
       hear(0);
       hear(1);

       /* A paused third is waited for, unless one that runs has not reached the peer either. */
#if defined(BUG_PAUSED_THIRD_IGNORED)
       waits = 0;
#elif defined(BUG_ANY_PAUSE_WAITED_FOR)
       waits = EITHER(may_bridge);
#else
       waits = EITHER(may_bridge) && (unreached < TIMEOUT || !EITHER(is_asked));
#endif
       complains = unrouted >= TIMEOUT && !waits;
       waits = 0;

       truly_unrouted = (is_direct || EITHER(bridges) -> 0 : OLDER(truly_unrouted));
       truly_cut_off = (is_direct || from_third[0] || from_third[1] -> 0 : OLDER(truly_cut_off));
       accuracy_holds = !complains || truly_unrouted >= TIMEOUT;
       assert(accuracy_holds);
       P5_holds = !(complains && EITHER(would_bridge) && (EITHER(reaches) || !EITHER(is_asked)));
       assert(P5_holds);
       P4_holds = complains || truly_cut_off < TIMEOUT || (EITHER(may_bridge) && !EITHER(is_asked));
       assert(P4_holds)
     }
  :: complains -> break
  od
}
