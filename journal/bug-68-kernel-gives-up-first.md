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

**What is left,** by reading. Linux counts the probes of a full peer, and packets that can't even leave the host, against `tcp_retries2`
whatever the socket says. And the sockets that UCX opens for its own TCP transport are out of Relay's reach.
