/* When a side that has accepted a ruling may be refused its regroup. The leader is lost while it
 * tells its decision, and the two agents that are left are a quorum only by that decision, which
 * names a fourth. Either may be paused at any time: to the other, that is a step not yet taken.
 *
 * Nobody may be refused while the other is within reach and has been sent the decision. */

mtype = { decision, query, no_decision, chatter };
chan from_leader[2] = [1] of { mtype };
chan inbox[2] = [3] of { mtype };
bit was_sent[2], knows[2], is_refused[2], is_cut;
bool quorum_holds = true;

inline refuse() {
  is_refused[self] = 1;
  quorum_holds = is_cut || !was_sent[1 - self];
  assert(quorum_holds)
}

proctype Agent(bit self) {
  bit has_asked, has_chatted;
end:
  do
  :: atomic { from_leader[self] ? decision -> knows[self] = 1 }
  :: atomic { !has_chatted && !is_cut -> has_chatted = 1; inbox[1 - self] ! chatter }
#ifdef BUG_REFUSAL_UNASKED
  :: atomic { !knows[self] && empty(from_leader[self]) -> refuse(); break }
#endif
  :: atomic { !knows[self] && !has_asked -> has_asked = 1; inbox[1 - self] ! query }
  /* A step reads every connection before it answers. */
  :: atomic { inbox[self] ? [query] && empty(from_leader[self]) -> inbox[self] ? query;
       inbox[1 - self] ! (knows[self] -> decision : no_decision) }
  :: atomic { inbox[self] ? decision -> knows[self] = 1 }
  :: atomic { inbox[self] ? [no_decision] && empty(from_leader[self]) -> inbox[self] ? no_decision;
       if
       :: !knows[self] -> refuse(); break
       :: else
       fi }
  :: atomic { inbox[self] ? chatter ->
#ifdef BUG_ANY_WORD_ANSWERS
       if
       :: has_asked && !knows[self] && empty(from_leader[self]) -> refuse(); break
       :: skip
       fi
#else
       skip
#endif
     }
  :: atomic { is_cut && has_asked && !knows[self] -> refuse(); break }
  od
}

init {
  bit agent;
  atomic {
    do
    :: if
       :: from_leader[agent] ! decision; was_sent[agent] = 1
       :: skip
       fi;
       if
       :: agent == 0 -> agent = 1
       :: else -> break
       fi
    od;
    run Agent(0);
    run Agent(1)
  }
  if
  :: is_cut = 1
  :: skip
  fi
}
