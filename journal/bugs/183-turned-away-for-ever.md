# Bug 183: a call that connected and was then cut off was repeated for ever

**Found by** an outside check against the promises, at commit 3bbd24f.

**How it showed.** A firewall that resets, drops or damages a call's bytes, or a port forward to the wrong process, hung the making of a conveyor. Nobody was told.

**Cause.** A call's clock started again whenever an attempt connected, since that is all that a paused peer does.

**Fix.** A call over TCP has a second clock, which starts when an attempt that had connected ends without a word from the peer. After the timeout and a second, the link is dead.
- An attempt that stands counts for no longer than the one before it stood, and for half the timeout at most.
- One that waits for its challenge, as with a paused peer, does not run the clock, and clears it if the wait is long. That is [bug 199](199-paused-process-named.md).
- An attempt whose handshake has been sent again three times without an acknowledgement is ended. A paused peer's kernel acknowledges.
- `Later` starts the clock again. So does a new verdict in the handshake, "call again", which a reception gives to one that must make way in a crowd, or whose time ran out while the reception was paused.
  Without it, a caller can't tell those from a firewall's reset.
- A queue that overflows can lose a call that seemed to have connected, so the peer's agent is asked, as in [bug 71](71-status-fills-a-queue.md), every eighth of the timeout.

**Tests.** `TurnedAway.*`.

**Cost.** The new verdict: one more packet to each caller that makes way. It is not signed, so a stranger in the path can hold a call up with it, as it can with silence.

**Calls that connect and hear nothing** are fixed too. A port forward to a silent listener does that, and so does a firewall that drops only the callee's bytes. The caller sees exactly what it
sees of a paused peer, so to count such attempts named paused processes (bug 199). Now the callee's agent passes each question about the queue on to the process, one at a time. Its control thread
says `QueueEmptied` once it has taken every waiting call and sent each a challenge, and the agent's answers carry the count. If that has grown while an attempt waited for its challenge, or for the verdict, the fault is in the path.
Only then does a third clock move, and a probe is made: a fresh attempt beside the one that waits, which takes its place only if it gets further.
The link is dead once that has been shown of an attempt made after the timeout, and of at least six before it. A paused process, a paused agent, a crowd and a want of descriptors all keep the count still.
A process that computes has a control thread, which answers the call itself.
- The clock starts with the agent's first answer. It leaves out any attempt during which the count stood still, and the time for which an answer was late.
- It is cleared when an attempt gets further than the others, and when nothing has been shown for an eighth of the timeout, or 2 s if that is more.

`cluster.cuts.FaultFromTheStart.test_calls_that_connect_and_hear_nothing` and the `TurnedAway.InSilence*` that expect news fail without that. It was told after about 3, 5 and 31 s at timeouts of 2, 4 and 30 s.
The cost: a new message, `QueueEmptied`, and a field in `QueueState`. Each caller that waits for a paused process asks about it up to sixteen times in a timeout, and more often at first.
While the fault lasts, each call makes about three probes a second. A pause of the callee starts the timeout again, so a fault beside pauses or a crowd is told later, and so is one where the agents' round trip is over 0.25 s.
If the callee's challenges take longer than the timeout to arrive while its agent is heard at once, as behind a starved queue of their own, its host is named, where the job used to wait.

**Attempt to break it.** The first script passes, and is told in 5.4 to 6.3 s. Pauses of 35 to 93 s of a process, a caller or a host, full queues, crowds, 80 descriptors, 15% loss, 400 ms of delay and short silent cuts
named nobody wrongly. Resets during a pause did, which was bug 199 and is fixed. A silent listener hung the job. Where only the callee's bytes were dropped, the news took 218 s at a timeout of 4 s;
since the fix of bug 199 that counted as a pause. Both led to the third clock.

**An attempt to break the third clock** named nobody with long pauses, processes and agents that ran only for moments, crowds, a round trip of 0.6 s or 30% loss at a timeout of 4 s. It found three faults of the first form, which are mended.

- A short fault before a pause had the paused process named at any later halt, because the clock never aged. `TurnedAway.InSilenceBeforeAPauseIsNotHeldAgainstThePeerWhenTheJobHalts`.
- Up to a quarter of the timeout of a pause was counted, so a fault of 24.5 s after one named a host at 30 s. `TurnedAwayAt30s.InSilenceFromTheEndOfAPauseHasTheWholeTimeout`.
- With 25% loss at a timeout of 2 s, a host was named in 7 of 12 runs, against 2 of 12 without the clock. Fresh attempts replaced the one that waited, and each could fail to connect.
  Hence the probes, and the six attempts. `TurnedAway.InSilenceAnAttemptThatHadItsChallengeMayStillBeAnswered`.
  Side by side, a host was then named in 14 of 30 runs both with the clock and without, and a third more epochs were done with it. What is left is calls that fail to connect for 3 s.

Paths that pass the handshake and no more are older bugs, [234](234-dropped-answers-name-nobody.md) and [235](235-dropped-hello-told-late.md).

**Attempt to break it.** After those mends, conveyors were made for 50 s beside a peer that ran only for moments, and beside two that ran in turn. Challenges were lost for up to 3.2 s before or after
pauses of the peer, its host or the caller. In seven such runs, one of each kind, nobody was named.
