/* When an agent that may miss any tick, and backs off its calls, complains of a silent peer.
 *
 * The peer is paused, and its connections were lost as the cut began, so only a call can show that
 * the path has healed. The kernel goes on through the agent's pauses, but may give a call no second
 * try. A step may also be stopped just before it dials, and is then completed by the next. */

#define TIMEOUT 8
#define BACK_OFF 4
#define LAST_TRIES 2
#define END 24
/* A cut that lasts no longer only delays. */
#define HARMLESS (TIMEOUT - LAST_TRIES)
/* So many steps from the timeout on bring the verdict, however far apart they are. */
#define MOST_STEPS 4

byte now, heals_at;
byte made_at, tried_at, retried_at, stepped_at, overdue_steps;
bit is_held_back, is_answered, complains;
bool accuracy_holds = true, P4_holds = true;

#ifdef BUG_NO_LAST_TRIES
#define INTERVAL BACK_OFF + 1
#else
#define INTERVAL (now + LAST_TRIES >= TIMEOUT -> 1 : BACK_OFF)
#endif

#if defined(BUG_EVERY_PAUSE_EARNS_A_TRY)
#define IS_OWED_A_TRY true
#elif defined(BUG_NO_TRY_AFTER_A_PAUSE)
#define IS_OWED_A_TRY false
#elif defined(BUG_UNSENT_CALL_COUNTS)
#define IS_OWED_A_TRY (made_at + 1 < TIMEOUT)
#else
#define IS_OWED_A_TRY (tried_at + 1 < TIMEOUT)
#endif

inline send_call() {
  is_answered = is_answered || now >= heals_at
}

active proctype Agent() {
  select (heals_at : 1 .. END + 1);
  do
  :: now < END && !complains && !is_answered ->
     now++;
     if
     :: skip
     :: atomic {
          retried_at = (now > stepped_at + 1 && IS_OWED_A_TRY -> now : retried_at);
          stepped_at = now;
          tried_at = made_at;
          /* The answer to a call that was held back takes until the next step. */
          complains = now >= TIMEOUT && now > retried_at;
          accuracy_holds = !complains || (heals_at > HARMLESS && tried_at + 1 >= TIMEOUT &&
                                          (!is_held_back || heals_at >= TIMEOUT));
          assert(accuracy_holds);
          if
          :: is_held_back -> is_held_back = 0; send_call()
          :: else
          fi;
          if
          :: now >= made_at + INTERVAL ->
             made_at = now;
             if
             :: send_call()
             :: is_held_back = 1; now++
             fi
          :: else
          fi;
          overdue_steps = overdue_steps + (stepped_at >= TIMEOUT);
          P4_holds = complains || is_answered || overdue_steps < MOST_STEPS;
          assert(P4_holds)
        }
     fi
  :: else -> break
  od
}
