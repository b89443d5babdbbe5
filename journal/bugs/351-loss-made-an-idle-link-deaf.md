# Bug 351: lost packets made an idle link deaf

**Found by** a tester of the core.

**How it showed.** Two hosts of 30 processes, at the default timeout. One rank computed for 130 s while a fifth of the packets were lost each way. After 95 s all got `broken_link`, for a link with nothing to send.

**Cause.** Since [bug 167](167-probes-ended-an-idle-link.md) a probe is repeated only four times in a timeout. Seven or eight lost probes or answers in a row made a link deaf, and among 1,800 ends that happens.

**Fix.** Once an idle link's probes have gone unanswered for a timeout, and while its host is not late, the process has the kernel probe again: at most each second, and forty times in the wait for a deaf link. That gives about 20 tries at the default timeout.
The rule for the verdict is the same. The extra probes stop once a cut is noticed, so few count towards `tcp_retries2`, and the socket's settings stay as they were, so none are sent for a paused process.

**Result.** That job was done in 2 runs of 2, and so it was with 30% lost, and at timeouts of 4, 6 and 10 s. An idle link that is really deaf was told after 7.3, 31.3 and 91.5 s at timeouts of 2, 10 and 30 s, as before.
An interface that was down for 15 s of 18, or 25 s of 30, met three probes as before, and the job went on.

**Tests.** `DeafnessWatch.RepeatsTheLostProbeOfAnIdleSocketUntilItIsAnswered` fails without the fix. `Watched.AnIdleOneIsProbedOftenAndIsDeafNoLater`, `.OnlyAnIdleOneThatWaitsIsProbed` and `.FewProbesFitIntoACut` hold the rule.

**Cost.** A few comparisons for each link, once a second. Two system calls and a packet for each extra probe.

**What is left** belongs to [bug 352](352-heavy-loss-names-a-host.md). By reading, a timeout of a few seconds has room for few more tries, and a process that calls `advance` only once in a long while makes few.
To wait for more would tell of a deaf link later. To count the peer's own probes as answers would hide a link that is deaf one way.

**Attempt to break it.** At first the extra probes began with the first that was lost. A flapping interface, or a cut of the processes' connections alone, then gathered enough for the kernel to end the link, as in bug 167.
They now begin after five, and two of those three schedules only delay again. The third, an interface that flaps in step with keepalive for a minute, still broke the link in 5 runs of 15, and never did before: see the README's row for bug 68. That is rarer than this bug was. The tester also saw an idle link told after half the wait: an answer within a tick of a look left the clock running. That is mended too.
`Watched.NoProbeIsAddedToTheFourThatFitIntoATimeout` and `.AWaitEndsWithItsAnswerThoughThatSeemsNoNewerThanTheLook` show both. The job that found the bug was done in 3 runs of 3. The other results above are of the first fix.

**A second attempt.** Links that are really deaf were found after 6, 21 and 64 s at timeouts of 2, 10 and 30 s. The changed unit tests caught eight planted bugs.
