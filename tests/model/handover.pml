/* Two processes make LINKS links one after another, and each link's connection may be kept for a
 * later one. Each end of a link sends up to FRAMES frames, and ends at any time, with any of them
 * under way and whether or not the next link has been made.
 *
 * An end may drop a kept connection at any time, which stands for a fault too. The dialler may give
 * up an offer at any time, and call. A reset may overtake what is under way, or come after it. */

#define NONE 255
#define DIALLER 0
#define ACCEPTOR 1
/* A connection has the number of the link that called for it. */
#define AT(number, end) (2 * (number) + (end))

mtype = { frame, offer, answer };
/* To that end: the kind, the link, and the frame's number. */
chan wire[2 * LINKS] = [FRAMES + 2] of { mtype, byte, byte };

bit is_kept[2 * LINKS], is_reset[LINKS];
/* By link and end. The acceptor's waits in `visit` until its program makes the link. */
byte connection[2 * LINKS] = NONE, visit[LINKS] = NONE;
byte made[2];

bool freshness_holds = true, order_holds = true, pairing_holds = true, progress_holds = true;
/* The last message, which counts only within one step. */
mtype kind;
byte whose, count;

inline forget() {
  kind = 0; whose = 0; count = 0
}

inline check_pairing(link) {
  /* Ends that hold different connections must find that out, and then heal the link. */
  pairing_holds = connection[AT(link, DIALLER)] == NONE || connection[AT(link, ACCEPTOR)] == NONE ||
      connection[AT(link, DIALLER)] == connection[AT(link, ACCEPTOR)] ||
      (is_reset[connection[AT(link, DIALLER)]] && is_reset[connection[AT(link, ACCEPTOR)]]);
  assert(pairing_holds)
}

inline make(link, end, number) {
  connection[AT(link, end)] = number;
  made[end]++;
  check_pairing(link)
}

inline carry(link, end, own) {
  do
  :: d_step { sent < FRAMES && nfull(wire[AT(own, 1 - end)]) ->
      wire[AT(own, 1 - end)]!frame, link, sent; sent++ }
  :: atomic { wire[AT(own, end)]?kind, whose, count ->
      if
      :: kind == frame ->
        freshness_holds = whose == link; assert(freshness_holds);
        order_holds = count == received; assert(order_holds);
        received++; forget()
      :: else -> is_reset[own] = 1; forget(); break
      fi }
  :: atomic { !is_reset[own] -> is_kept[AT(own, end)] = 1; break }
  :: atomic { is_reset[own] = 1; break }
  od
}

proctype dial(byte link) {
  byte own = NONE, sent, received;
  atomic {
    made[DIALLER] == link;
    select(own : 0 .. LINKS - 1);
    if
    :: is_kept[AT(own, DIALLER)] && nfull(wire[AT(own, ACCEPTOR)]) ->
      is_kept[AT(own, DIALLER)] = 0;
      wire[AT(own, ACCEPTOR)]!offer, link, 0
    :: own = NONE
    fi
  }
  do
  :: atomic { own != NONE && nempty(wire[AT(own % LINKS, DIALLER)]) ->
      wire[AT(own, DIALLER)]?kind, whose, count;
#ifdef BUG_OLD_FRAME_ANSWERS
      kind = (visit[link] == own -> answer : kind);
#endif
      if
      :: kind == answer ->
#ifdef BUG_READS_PAST_THE_ANSWER
        if
        :: wire[AT(own, DIALLER)]?kind, whose, count
        :: skip
        fi;
#endif
        make(link, DIALLER, own); forget();
        break
      :: else -> forget()
      fi }
  :: atomic {
#ifdef BUG_OFFER_AWAITED_FOR_EVER
      own == NONE || is_reset[own % LINKS];
#endif
#ifndef BUG_OFFER_LEFT_OPEN
      if
      :: own != NONE -> is_reset[own] = 1
      :: own == NONE
      fi;
#endif
      own = link;
      if
      :: made[ACCEPTOR] > link -> is_reset[own] = 1
      :: else -> visit[link] = own
      fi;
      make(link, DIALLER, own);
      break }
  od;
  carry(link, DIALLER, own)
}

proctype take(byte link) {
  byte own, sent, received;
  atomic { made[ACCEPTOR] == link && visit[link] != NONE -> own = visit[link]; make(link, ACCEPTOR, own) }
  if
  :: carry(link, ACCEPTOR, own)
  /* It holds on to the link without reading, as a program does that destroys its conveyor late. */
  :: skip
  fi
}

/* What the two control threads do with one connection while they keep it. */
proctype keep(byte own) {
end:
  do
  :: d_step { is_kept[AT(own, DIALLER)] && nempty(wire[AT(own, DIALLER)]) ->
      wire[AT(own, DIALLER)]?kind, whose, count; forget() }
  :: d_step { is_kept[AT(own, ACCEPTOR)] && nempty(wire[AT(own, ACCEPTOR)]) &&
        nfull(wire[AT(own, DIALLER)]) ->
      wire[AT(own, ACCEPTOR)]?kind, whose, count;
      if
      :: kind == offer ->
        is_kept[AT(own, ACCEPTOR)] = 0;
        wire[AT(own, DIALLER)]!answer, whose, 0;
        if
        :: visit[whose] == NONE -> visit[whose] = own
        :: else -> is_reset[own] = 1
        fi
      :: else
      fi;
      forget() }
  :: d_step { is_kept[AT(own, DIALLER)] -> is_kept[AT(own, DIALLER)] = 0; is_reset[own] = 1 }
  :: d_step { is_kept[AT(own, ACCEPTOR)] -> is_kept[AT(own, ACCEPTOR)] = 0; is_reset[own] = 1 }
  od
}

init {
  byte link;
  atomic {
    for (link : 0 .. LINKS - 1) {
      run dial(link);
      run take(link);
      run keep(link)
    }
  }
  timeout;
  progress_holds = made[DIALLER] == LINKS && made[ACCEPTOR] == LINKS;
  assert(progress_holds)
}
