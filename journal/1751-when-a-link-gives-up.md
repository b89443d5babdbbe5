# When does a link call again, and when does it give up?

## The problem

[Calling again is harmless](1750-a-link-outlives-its-connection.md), so the rule for it may be crude. But on a path that drops large packets every call succeeds and no item arrives.
That must end in a name, and a peer that is only busy or paused must not.

## Calling

A connection has stalled once its kernel has waited 1.4 s from the first look that saw it wait, and has got no further. A process looks twice a second, or once on a shared core.
The old connection is used until the new one stands. That replaced the watches for deafness, congestion and back-off: 330 lines, and 400 of their tests.

The time since the last acknowledgement is no measure. Where only large packets are lost, the peer's probes keep it short. The third of a detour went by it at first, and a job hung. It now uses the same detector.

## Giving up

A link adds up the lives of connections that gained nothing, each for at most 5 s, since any more was a pause or a cut. It starts afresh when a block is confirmed, or when a connection has all its bytes acknowledged at an age of 2 s.
The second is for a peer that computes while resets come now and then. It reports the peer after the timeout and at least four connections.

| First try | What went wrong | Now |
|---|---|---|
| A detour proved itself like a direct connection. | The third acknowledges everything, so the count never grew. | It must be 10 s old, by when the third would have reset it. |
| The first link to reach the timeout reported at once. | That halted the job before the bad host's second link had, and a healthy host went. | A link waits one connection's life longer. At a halt, all that have had their timeout report. |
| Of two ends, the one that had not complained went. | A host that could send nothing large cost two others in turn. | An end that has had a host named on its word alone goes first the next time, as over UCX. |
| A report was only held back while a third was paused. | The pause counted, and a host was named 2 s after the third woke. | It is held back for the timeout after that too. |
| Only a connection that lived for 2 s excused a peer that computes. | Resets every 1.5 s had that peer named, and on a detour resets every 5 s would. The simulator met it behind a bridged path. | The peer's control thread answers a call with `AcceptedWhileAway` if its program never took up the last connection, and that one does not count. Excusing every connection on which the peer sent nothing would wait for ever on a path that loses both greetings. |

## What is left

Others' traffic that lets no block through for the timeout looks like such a path, and costs a host: [bug 163](bugs/163-congestion-breaks-a-link.md).
Each link finds a stall for itself, when it is next used. So connections that fall silent together can cost 2 s several times.
