# Bug 68: the kernel ended data connections before the timeout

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
With 100, the full queue only delays. `TCP_USER_TIMEOUT` was the attempt, and no other socket option is known to reach that count.
A link would have to outlive its connection, by calling again and resending, which was not built.
`known_bugs.68-full_queue_ends_a_link` shows it.
