# Bug 68: the kernel ended data connections before the timeout

**Found by** the review of commit 149963b that made the first list of bugs.

**How it showed.** With `net.ipv4.tcp_retries2` at 5, a cut of 20 s failed the epoch at a timeout of 60 s. The default of 15 does the
same after 940 s.

**Cause.** Links left it to the host how long to retry.

**Fix.** They set `TCP_USER_TIMEOUT` to 20 days, so that Relay alone decides. A value near the timeout would not do: the kernel
applies it also to a paused peer that has no room. A parent's links in the tree are closed in order, and nobody could end them
afterwards, so they get an hour plus about ten timeouts.

**Test.** `cluster.cuts.ImpatientKernel`, which fails without the fix.

**Cost.** A closed link of the tree to a dead host stays in the kernel for that hour. A pause of over 20 days ends a link whose peer
has no room, which takes a `tcp_rmem` far below the default.

**What is left.** Linux counts the probes of a full peer, and packets that can't even leave the host, against `tcp_retries2`
whatever the socket says. And the sockets that UCX opens for its own TCP transport are out of Relay's reach.

**Attempt to break it.** With all defaults, 10 s in which the host's own queue drops every packet end a link, since Linux then
probes twice a second. With `tcp_retries2` at 5, so do a firewall on the way out, a removed address, and a cut over UCX's TCP.
With 100, the full queue only delays. `known_bugs.68-full_queue_ends_a_link` shows it.

**A paused host was named too,** where agents can't sign. The kernel ended the connection that an agent had dialled, and a paused peer can't take up another. A plain call that only rings is believed
only beside a connection that stands ([bug 69](69-paused-host-named.md)), so the peer was named as uncallable, though its kernel answered on the other connection. At a timeout of 15 s that happened in 4 runs of 4, and in none
of 4 with signing: with full queues for 12 s at the default `tcp_retries2`, and at 5 with full queues, an interface that was down, or a removed address.

The own kernel's giving up says nothing of the peer, unlike a reset. So such a connection now stays for the detector what it was a moment before, one that stands and takes nothing. None of the 4 runs names anybody now.
`cluster.stalls.PacketsThatCannotLeave` fails without that.

That test then still failed now and then, with the host named as silent. Plain connections between agents had no `TCP_USER_TIMEOUT`, so the paused host's kernel could end its own over a last unacknowledged message. They now have it.
If a host is paused while a message of its own can't leave, its kernel still ends that connection, and without signing what remains is bug 69.

**Why no socket option helps.** Data that the host's queue drops was never sent, so `packets_out` stays 0 and the probe timer runs in place of
the retransmission timer. In `net/ipv4/tcp_output.c`, `tcp_send_probe0()` counts each try in `icsk_probes_out`, and after a local drop sets the
timer to the constant `TCP_RESOURCE_PROBE_INTERVAL`, 0.5 s, which `TCP_USER_TIMEOUT` can only shorten. In `tcp_timer.c`, `tcp_probe_timer()` ends the
connection when that count reaches the namespace's `tcp_retries2`. Only an acknowledgement, a packet that leaves, or an empty send queue clears it,
and data can't be taken back. Tried behind a queue that drops everything: `TCP_USER_TIMEOUT`, `TCP_RTO_MAX_MS`, `TCP_RTO_MIN_US`, `TCP_CORK`,
`TCP_KEEPCNT`, `TCP_SYNCNT`, `TCP_THIN_LINEAR_TIMEOUTS`, `SO_MAX_PACING_RATE`, `SO_PRIORITY` and `IP_RECVERR`. Each connection ended after 7.9 s, as
with none; with a `TCP_TX_DELAY` of 1 s, after 8.9 s.

**Why a link does not outlive its connection.** The kernel discards what it held, and a link gives its blocks back as soon as they are written. To
send them again it would have to keep them until the peer confirms them, which takes the sockets' share of P9 a second time, or stalls a sender
behind a paused peer's confirmations. Both ends would have to agree on a byte at which to resume, across a call that a paused peer can't take. A slip there
delivers an item twice or not at all. As it is, the epoch fails as `broken_link`, nobody is named, and a regroup cures it. So that was not built.

**Given up.** The eleven options above were each tried behind such a queue, and failed. The kernel's count belongs to the host's settings, which a library may not change. What remains is no mend of this
connection but a protocol that resumes a link on another, which would put P1 at risk to spare one regroup.

**Fixed later.** [A link now outlives its connection](../1750-a-link-outlives-its-connection.md), so a kernel that gives one up costs only a call. The blocks that are kept come out of the pool, and take no second share of the bound. The case is now `cluster.broken_links.FullQueues`. An unsigned connection between agents that ends beside a pause is [bug 69](69-paused-host-named.md).
