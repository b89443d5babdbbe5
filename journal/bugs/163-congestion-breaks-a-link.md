# Bug 163: congestion breaks a link (open in part)

**Found by** someone who was not recorded.

**How it shows.** Three hosts of six processes send all to all at 1 Mbit/s, through queues of four packets. At a timeout of 2 s an epoch fails as `broken_link` about
every 20 s, with nobody named. With eight processes a host and queues of ten packets, so does one each minute at the default timeout.
With queues of two packets at 500 kbit/s and a timeout of 2 s, new calls and the agents starve too, which is a cut, and hosts are named.

**Cause.** The links that are sending keep the queue full, and one that has backed off loses every retry. To its sender it looks just like a deaf connection.

**What was tried.** Retries each second do not help, since they meet the same full queue. A link could be spared while others to that host carry large
packets, as its host is ([bug 165](165-congestion-named-hosts.md)). But that is also what one deaf connection among sound ones looks like, and it would then hang a job that must be told.
Since [bug 72](72-only-small-packets.md) counts such failures, two of them could also cost a healthy host.

**Fix.** The two do differ: beside a starved link the others lose packets too, and beside a deaf one they don't.

- A link shows congestion if, in two seconds running, it gets on while over a sixteenth of its packets are sent again or arrive behind a gap (`CongestionWatch`). Its process notes that in its ledger.
- A process tells its agent of a link that has had no answer for a second. The agent looks at its own host's ledgers, and asks the peer's agent once a second (`PathChecks`).
- While either host is congested, the peer counts as late. So by the rule of [bug 64](64-cuts-taken-for-a-deaf-link.md) those retries don't count, and the link is not reported as silent, which is what can cost a host.

No sends are held back. A link that carries nothing stops the epoch from ending, so the job's own traffic runs out, and the next retries have a clear path.

| Three hosts of six processes, 1 Mbit/s, queues of four packets, timeout 2 s | Before | Now |
|---|---|---|
| 100,000 items a process in an epoch | 4 failures and 2 epochs in 150 s | no failure and 8 epochs in 280 s |
| The same, with a short queue before one host only | not run | no failure and 9 epochs in 280 s |
| 2,000,000 items, so that no epoch ends | 12 failures in 280 s | none |

With eight processes a host, queues of ten packets and the default timeout, neither failed in 400 s.

**Cost.** Three new messages, and a field in the ledger. A link that is deaf while either host is congested is told three fair retries after the congestion ends, or after ten times the usual wait.
A network that reorders many packets looks congested.

**What is left.** A link that gets nothing through for ten times the wait, which is 620 s by default, still gives `broken_link`, though it costs no host. Without that limit a deaf link could hang a job whose other
conveyors keep the network full. Relay can't see the losses of UCX's own transports.

Where others' traffic fills the queue, no fix is possible. In one run the queue has room only for small packets, and in another the path drops all large ones for good. No link gets on in either, the agents' packets pass in both,
and the second must be told. If the agents' packets are lost too, the other run is a cut.

**Tests.** The first two of `cluster.stalls.Congestion` fail without the fix, and the third shows that a deaf link is still told. `known_bugs.163-congestion_breaks_a_link` now has others' traffic, and is expected to fail.

**Since.** [A link now outlives its connection](../1750-a-link-outlives-its-connection.md), and the watches above are gone. A connection that starves is replaced, which `cluster.stalls.Congestion` shows. The case still fails, and now has a host named at once: no connection gets a block through for the timeout, just as on a path that drops large packets.

**The wrong end.** The outside check saw a healthy host named twice: once when all of another's paths dropped large packets, and once when a sixth of its packets were damaged. By reading, the first link to be reported halts the job before that host's other links have had their timeout.

[Bug 2747](2747-the-many-are-named-for-the-few.md) mends that where full packets are dropped: the failed thirds show which end is at fault. It stays for damaged packets, which a third's kernel may acknowledge.

**Most paths are enough.** At a timeout of 4 s, [a later check](../verification/promises-with-detours.md) had a host named when 5 of its 7 paths dropped large packets, although two hosts could bridge them. At the default timeout the job only stalled.
That is mended, since [a call proves its route](../1901-a-call-proves-its-route.md).
