# Bug 280: one lost probe, or a cut that healed between two tries, had a host named

**How it showed.** Five seeds of [bug 211](211-rare-wrong-names-and-refusals.md) named a healthy host at a timeout of 2 s.

**Found by** a developer, while tracing those seeds.

**Cause.** The kernel probes once a second, and up to an eighth later. So the second probe after an answer comes just after a timeout of 2 s, and the third after one of 3 s.

- In 385370054, 385414070 and 3069912166, a paused host had no room for a ping, and a single probe was lost. Its kernel went on answering on a plain call, which did not count.
- In 366328492 and 3347563805, a cut of under a second healed in time. The next probe, call and retry all came after the timeout. In the first the agent had just woken, with a last answer that was a second old. In the second a firewall refused calls.

**Fixed.** For the last 0.7 s before the timeout, the agent has the kernel probe a silent peer every 50 ms, or less often among over 25 peers. Linux does that when its keepalive is set again.
It answers two such probes a second at the most, and so does the simulator's TCP. The timeout has no margin added, which is what undid the attempt at [bug 190](190-cut-just-under-the-timeout.md).
And while a call that the peer's kernel has taken is still answered, the peer has 3.5 s from its last answer, which matters only at timeouts below that.

| Runs that named a healthy host | Before | The probes alone | Now |
|---|---|---|---|
| `paused-host-under-losses` at 2 s | 481 of 2,000 | 248 of 2,000 | 5 of 4,000 |
| The same, signed | 40 of 2,000 | 1 of 2,000 | 0 of 4,000 |
| The same at 3 s, not signed | 459 of 2,000 | 0 of 2,000 | not counted again |
| `paused-host-loses-its-connections` at 2 s, signed | 14 of 6,000 | not run | 0 of 6,000 |

What is left belongs to bug 190: enough answers in a row can still be lost, and a cut can still heal too late for a last answer that is old.

**Tests.** `Detector.ACutThatHealsJustBeforeTheTimeoutIsSeenToHaveHealed` and the two after it, `MeshOnLoopback.TheKernelProbesWheneverItIsAskedTo`, `sim.lost_probe_*`, `sim.cut_heals_between_tries_*`,
`sim.cut_hides_two_probes` and `sim.paused-host-under-losses`. Only one recent kernel was tried.
Each of the four unit tests was seen to fail, with one of these taken out: the probes, the end to them, the longer wait, or the call to the kernel. Seven of the simulator's nine fail without the probes or without the longer wait.

**Cost.** Up to 14 more probes for each connection that is about to time out, or 44 in the longer wait. Where agents can't sign, a stranger at a dead agent's port can put off the news until 3.5 s after the last answer.

**Attempt to break it.** In about 215 runs on real sockets, shared with [bug 236](236-named-end-is-not-told-so.md), no job had two sides or differing lists, and no launcher hung.
Among them were 14 cuts that healed near the timeout, 12 cuts of a paused host, and 30 with a woken end. Three of the last were told late, as before the fix, which is bug 142.
The simulator's TCP was approved, with one correction: Linux restarts its keepalive timer after every forced probe, answered or not. The simulator now does so too; the table above is from before that.
