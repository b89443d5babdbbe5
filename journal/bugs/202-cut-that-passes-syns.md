# Bug 202: a cut that passed only SYNs hung the job

**Found by** someone attacking the fix of bug 69.

**How it showed.** All of a host's packets but SYN and SYN-ACK were dropped, as by a firewall that sees one direction. Nobody was ever named. The fix of bug 69 caused it.
With that of bug 184 the host was named, but after up to 6.9 s at a timeout of 4 s.

**Cause.** Each new signed call's SYN-ACK counted as an answer.

**Fix.** Only what the peer's kernel acknowledges later on the call counts. The news comes after 4.5 s again. The first call of an agent that has just woken is excepted, once:
its timeout may have run out already, and it would name a peer that is paused too.

**Tests.** `Detector.ACutThatPassesOnlySynsIsFoundInTime` fails without the fix. `Detector.ASignedCallThatIsTakenOnWakingIsAnAnswer` guards the exception.

**Cost.** A paused host that has lost its connections answers a twentieth of the timeout later, or 0.25 s. A call that was taken in time is given 1.5 s beyond the timeout for that.

**What is left** is listed under bug 142. If connections are reset and the path then passes empty packets too, only the rule of bug 184 tells it from a pause.
That takes 6.6 s at a timeout of 4 s, and it took 4.3 s before bug 69 was fixed. To undo that fix would name healthy hosts, which is worse than late news.
`known_bugs.142-only_empty_packets` shows such a path.

**Attempt to break it.** Such a cut was told after 4.6 s, with the host paused or not, and short ones named nobody. Watchers that are paused again and again tell it later than a full cut: 18 s against 6 s, when they ran for 0.3 s in every 0.9 s.
By reading, the exception holds at each waking. It never hung, and a pause may delay news, so that stays.
