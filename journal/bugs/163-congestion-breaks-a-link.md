# Bug 163: congestion breaks a link (open)

**Found by** someone who was not recorded.

**How it shows.** Three hosts of six processes send all to all at 1 Mbit/s, through queues of four packets. At a timeout of 2 s an epoch fails as `broken_link` about
every 20 s, with nobody named. With eight processes a host and queues of ten packets, so does one each minute at the default timeout.
With queues of two packets at 500 kbit/s and a timeout of 2 s, new calls and the agents starve too, which is a cut, and hosts are named.

**Cause.** The links that are sending keep the queue full, and one that has backed off loses every retry. To its sender it looks just like a deaf connection.

**What was tried.** Retries each second do not help, since they meet the same full queue. A link could be spared while others to that host carry large
packets, as its host is ([bug 165](165-congestion-named-hosts.md)). But that is also what one deaf connection among sound ones looks like, and it would then hang a job that must be told.
A mend needs the links of a host to share the path fairly, which they leave to TCP. No item is lost.

**Left to try.** Where others' traffic fills the queue, no fix is possible: a starved link and a deaf one both lose every packet while their neighbours' pass, and only one of them must be told.
Where the job's own does, all its processes could hold their sends for a few retries before a link is given up. That takes a new message among all agents and a check in `advance`, lets one
deaf link stop every other, and would have to be repeated for as long as the congestion lasts. It was not built.

**Test.** `known_bugs.163-congestion_breaks_a_link`, which is expected to fail.
