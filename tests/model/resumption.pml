/* A link that outlives its connections. Each of its two ends sends FRAMES frames, keeps them until
 * the other's running total covers them, and goes on from that total on each new connection.
 *
 * A fault resets a connection with or without what was under way, tells only one end of a reset,
 * silences one direction, damages a frame, or has an end call for no reason. Either end may dawdle
 * for any time, which stands for a pause, and so calls may cross. FAULTS is at most 3. */

#define CONNECTIONS (2 * FAULTS + 2)
#define NONE 255
#define me _pid
#define peer (1 - _pid)
#define AT(connection, end) (2 * (connection) + (end))

mtype = { opening, frame, receipt };
/* To that end: the kind, the frame's number, and its sender's total. */
chan wire[2 * CONNECTIONS] = [2 * FRAMES + 1] of { mtype, byte, byte };

/* Twice the dialler's count, and the dialler. */
byte number[CONNECTIONS];
/* By connection and end. A deaf end gets nothing more, and a stalled one has noticed a fault. */
bit is_offered[2 * CONNECTIONS], is_deaf[2 * CONNECTIONS], is_stalled[2 * CONNECTIONS];
byte made = 1, faults;

byte current[2], highest[2], next[2], kept_from[2], received[2], told[2];
/* The call that this end has not had an answer to. */
byte call[2] = NONE;
bit is_taken_up[2], has_peers_total[2] = 1;
#ifdef BUG_OLD_CONNECTION_READ
byte previous[2] = NONE;
#endif

bool order_holds = true, retention_holds = true, calm_holds = true, delivery_holds = true;
hidden byte drop_kind, drop_number, drop_total;

#define here AT(current[me], me)
#define there AT(current[me], peer)
#define has_offer(c) ((c) < CONNECTIONS && is_offered[AT((c) % CONNECTIONS, me)])
#define has_news (has_offer(1) || has_offer(2) || has_offer(3) || has_offer(4) || has_offer(5) || \
    has_offer(6) || has_offer(7))

inline empty_out(at) {
  do
  :: wire[at]?drop_kind, drop_number, drop_total
  :: empty(wire[at]) -> break
  od
}

inline put(kind, count) {
  if
  :: !is_deaf[there] -> wire[there]!kind, count, received[me]
  :: else
  fi;
  told[me] = received[me]
}

/* What this end has written may still be read. */
inline hang_up(connection) {
  is_stalled[AT(connection, peer)] = 1;
#ifndef BUG_OLD_CONNECTION_READ
  is_deaf[AT(connection, me)] = 1;
  empty_out(AT(connection, me))
#endif
}

inline dial() {
  calm_holds = made < CONNECTIONS;
  assert(calm_holds);
  call[me] = made;
  number[made] = 2 * (highest[me] / 2 + 1) + me;
  made++
}

inline take(connection) {
  is_offered[AT(connection, me)] = 0;
  if
#ifdef BUG_LATEST_CONNECTION_WINS
  :: true ->
#else
  :: number[connection] < number[current[me]] -> hang_up(connection)
  :: else ->
#endif
     hang_up(current[me]);
#ifdef BUG_OLD_CONNECTION_READ
     previous[me] = current[me];
#endif
#ifdef BUG_OWN_CALL_GIVEN_UP
     if
     :: call[me] != NONE && is_taken_up[me] -> hang_up(call[me]); call[me] = NONE; is_taken_up[me] = 0
     :: else
     fi;
#endif
     current[me] = connection;
     has_peers_total[me] = 0;
     put(opening, 0)
  fi
}

inline offer(connection, end) {
  is_offered[AT(connection, end)] = 1;
  highest[end] = (number[connection] > highest[end] -> number[connection] : highest[end])
}

inline read(at) {
  wire[at]?kind, count, total;
  if
  :: kind == opening ->
     retention_holds = total >= kept_from[me];
     assert(retention_holds);
     next[me] = total;
     has_peers_total[me] = 1
  :: kind == frame ->
     order_holds = count == received[me];
     assert(order_holds);
     received[me]++
  :: else
  fi;
  kept_from[me] = (total > kept_from[me] -> total : kept_from[me]);
  kind = 0; count = 0; total = 0
}

active [2] proctype End() {
  mtype kind;
  byte count, total, offered;
end:
  do
  :: atomic { has_peers_total[me] && next[me] < FRAMES ->
       put(frame, next[me]);
       next[me]++;
#ifdef BUG_KERNELS_WORD_FREES
       kept_from[me] = (is_deaf[there] -> kept_from[me] : next[me])
#endif
     }
  :: atomic { has_peers_total[me] && told[me] < received[me] -> put(receipt, 0) }
  :: atomic { nempty(wire[here]) -> read(here) }
#ifdef BUG_OLD_CONNECTION_READ
  :: atomic { previous[me] != NONE && wire[AT(previous[me] % CONNECTIONS, me)]?[frame, _, _] ->
       read(AT(previous[me], me)) }
#endif

  /* The callee's control thread has the new connection before the dialler's does. */
#ifdef BUG_ONLY_ONE_END_DIALS
  :: atomic { me == 0 && is_stalled[here] && call[me] == NONE && !has_news -> dial() }
#else
  :: atomic { is_stalled[here] && call[me] == NONE && !has_news -> dial() }
#endif
  :: atomic { call[me] != NONE && !is_taken_up[me] -> offer(call[me], peer); is_taken_up[me] = 1 }
  :: atomic { is_taken_up[me] -> offer(call[me], me); call[me] = NONE; is_taken_up[me] = 0 }
  :: atomic { has_news ->
       select (offered : 1 .. CONNECTIONS - 1);
       if
       :: has_offer(offered) -> take(offered)
       :: else
       fi;
       offered = 0
     }

  :: atomic { faults < FAULTS ->
       faults++;
       if
       /* A reset, a damaged frame or silence: the rest is lost, and one end or both notice. */
       :: is_deaf[here] = 1;
          if
          :: empty_out(here)
          :: skip
          fi;
          if
          :: is_stalled[here] = 1
          :: is_stalled[there] = 1
          :: is_stalled[here] = 1; is_stalled[there] = 1
          fi
       /* The answer to a call is lost, which the callee has taken up. */
       :: is_taken_up[me] -> hang_up(call[me]); call[me] = NONE; is_taken_up[me] = 0
       /* A path has healed, or a stall has ended by itself. */
       :: call[me] == NONE -> dial()
       fi
     }
  :: atomic { timeout ->
       delivery_holds = received[me] == FRAMES && kept_from[me] == FRAMES &&
                        current[0] == current[1];
       assert(delivery_holds);
       break
     }
  od
}
