# Bug 210: the pause limit struck late if a paused agent's socket was full

**Found by** the simulator.

**How it showed.** At a timeout of 30 s, a pause limit of 15 s struck after 18 to 20 s in 9 simulated jobs of 36,000. All began to fail with the fix of [bug 207](207-losses-pass-for-a-pause.md), whose roll calls can fill a small socket.

**Cause.** An agent is given up only if its kernel answers after the limit, since that shows a pause and not a cut. A full socket takes no ping, so that waited for the next probe, a tenth of the timeout away.

**Fixed.** While such a peer has a question to answer, it is probed each second, for up to 10 s after its last answer.

**Tests.** `sim.pause_limit_with_full_sockets_*`. **Cost.** More probes for a paused agent with a full socket, at timeouts of 20 s and more.

**A try that failed.** To stop those probes as soon as the peer was late. The switch back put off the next probe, and that silence started the limit afresh.

**Attempt to break it.** 52 drawn jobs with 176 faults under pause limits, and one scripted job shaped after this bug, broke no promise.
The bug was a rare seed of the simulator, so that shows no harm from the fix, and does not show that it works.
