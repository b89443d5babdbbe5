# Bug 141: on a slow network, a short cut or a pause named healthy hosts

**Found by** someone attacking the fix of bug 59.

**How it showed.** At a timeout of 4 s and a round trip of 1 s, cuts of 1.5 s and 2 s failed the job in 4 runs of 4. In the simulator, a pause alone
named healthy hosts and gave two lists, at a round trip of a tenth of the timeout.

| Cause | Fix | Test |
|---|---|---|
| The last answer before a cut is up to two round trips old, and a new call after it takes up to four and a half. That did not fit in the timeout | A peer gets six round trips more. That is of the least of the last three, less 0.1 s, so losses and cuts on a fast network add nothing | `sim.cut_heals_in_time_4_0.25` and `_30_0.25`, `Detector.ASlowNetworkAddsToTheTimeoutOnlyWhileItIsSlow` |
| An agent that woke took the age of the last data for silence. But a connection that it accepted only on waking had never been probed | Such a connection shows no silence | `Detector.AConnectionThatWasNotProbedDuringAPauseShowsNoSilence`, `sim.pause_among_new_calls` |
| An answer that came during the pause made the network seem fast, so the next ping was late too soon | No round trip is measured across a pause | `Detector.AnAnswerThatCameDuringAPauseDoesNotMakeTheNetworkFast` |

On real sockets the same cuts now name nobody, in 4 runs of 4, and a lasting cut still names the right host.

**Cost.** On a slow network a lost host is told up to six round trips later, which is within the 16 that the documents allow. While a peer seems slow, it gets a ping each half timeout.

**Not covered.** The call for a conveyor's link has the plain timeout. A network that turns slow counts as such only after three answers.

**Attempt to break it.** On real sockets at a round trip of 1 s, cuts of 1.5 s and 2 s at a timeout of 4 s named nobody, with and without a pause, signed and plain.
Nor did one of 25 s at 30 s. Its three seeds pass. It was not broken. A lasting cut at 4 s is told after 11.4 s at that round trip, where it took 6.1 s.
