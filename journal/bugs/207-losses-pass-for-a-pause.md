# Bug 207: on a lossy network, a short pause limit gave up a running agent

**Found by** the simulator.

**How it showed.** With a pause limit of 1 s and a quarter of the packets lost, a running host was given up in 12 seeds of 1,000. The documents advised a limit of 10 s on such a network.

**Cause.** The question had reached the peer's kernel. The answer waited for TCP's retries for longer than the limit, while that kernel acknowledged pings. [Bug 146](146-pause-limit-after-a-slow-cut.md) had mended this only for slow networks.

**Fixed.** After a quarter of the limit without an answer, the peer gets a roll call. One that is running answers that on the other connection, which starts its time afresh.

**Test.** `sim.losses-under-a-pause-limit`. **Cost.** A few more small messages for a paused agent. They can fill a small socket: see [bug 210](210-pause-limit-behind-a-full-socket.md).

**A try that failed.** To start the roll call 0.6 s before the limit, and wait for it to be ignored, made the limit strike over 3 s late where sockets were full.

If losses hold up the answers on both connections for the whole limit, while the kernel's acknowledgements pass, that can't be told from a pause. So the advice stays, for heavy loss.

**Attempt to break it.** 52 drawn jobs with 176 faults under pause limits, and one scripted job shaped after this bug, broke no promise.
The bug was a rare seed of the simulator, so that shows no harm from the fix, and does not show that it works.
