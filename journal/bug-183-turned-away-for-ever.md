# Bug 183: a call that connected and was then cut off was repeated for ever

**How it showed.** A firewall that resets, drops or damages a call's bytes, or a port forward to the wrong process, hung the making of a conveyor. Nobody was told.

**Cause.** A call's clock started again whenever an attempt connected, since that is all that a paused peer does.

**Fix.** A call over TCP has a second clock, which starts when an attempt that had connected ends without a word from the peer. After the timeout and a second, the link is dead.
- An attempt that stands counts for no longer than the one before it stood, and for half the timeout at most.
- One that waits for its challenge, as with a paused peer, does not run the clock, and clears it if the wait is long. That is [bug 199](bug-199-paused-process-named.md).
- An attempt whose handshake has been sent again three times without an acknowledgement is ended. A paused peer's kernel acknowledges.
- `Later` starts the clock again. So does a new verdict in the handshake, "call again", which a reception gives to one that must make way in a crowd, or whose time ran out while the reception was paused.
  Without it, a caller can't tell those from a firewall's reset.
- A queue that overflows can lose a call that seemed to have connected, so the peer's agent is asked, as in [bug 71](bug-71-status-fills-a-queue.md), every eighth of the timeout.

**Tests.** `TurnedAway.*`.

**Cost.** The new verdict: one more packet to each caller that makes way. It is not signed, so a stranger in the path can hold a call up with it, as it can with silence.

**Calls that connect and hear nothing** are fixed too. A port forward to a silent listener does that, and so does a firewall that drops only the callee's bytes. The caller sees exactly what it
sees of a paused peer, so to count such attempts named paused processes (bug 199). Now the callee's agent passes each question about the queue on to the process, one at a time. Its control thread
says `QueueEmptied` once it has taken every waiting call and sent each a challenge, and the agent's answers carry the count. If that has grown while an attempt waited for its challenge, or for the verdict, the fault is in the path.
Only then does a third clock move, by that attempt's time and at most a quarter of the timeout or a second, and a fresh attempt is made, beside the first if that has had no challenge. The link is dead once that has been shown of an attempt
made after the timeout. A paused process, a paused agent, a crowd and a want of descriptors all keep the count still. A process that computes has a control thread, which answers the call itself.

`cluster.cuts.FaultFromTheStart.test_calls_that_connect_and_hear_nothing` and the `TurnedAway.InSilence*` that expect news fail without that. It was told after 3.1, 5.3 and 31.4 s at timeouts of 2, 4 and 30 s.
Faults that healed 0.4 s before the timeout, and pauses of the process or the host before, during and after one, only delayed.
The cost: a new message, `QueueEmptied`, and a field in `QueueState`. Each caller that waits for a paused process asks about it up to sixteen times in a timeout, and more often in its first half.
Behind such a fault, a process is not named while it is paused or a crowd keeps its queue from emptying.

**Attempt to break it.** The first script passes, and is told in 5.4 to 6.3 s. Pauses of 35 to 93 s of a process, a caller or a host, full queues, crowds, 80 descriptors, 15% loss, 400 ms of delay and short silent cuts
named nobody wrongly. Resets during a pause did, which was bug 199 and is fixed. A silent listener hung the job. Where only the callee's bytes were dropped, the news took 218 s at a timeout of 4 s;
since the fix of bug 199 that counted as a pause. Both led to the third clock.
