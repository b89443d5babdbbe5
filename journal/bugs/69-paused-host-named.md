# Bug 69: a paused host is named after a reset, or a cut of nearly the timeout

**Found by** the review of commit 149963b that made the first list of bugs.

**How it showed.** A paused host was named if a firewall reset its connections for a moment or forgot them, if its socket filled while a
firewall refused calls, or after a cut of 24.9 s.

**Cause.** A paused agent can't finish a handshake, so a new call that its kernel took could not be told from one that a stranger took.
A full socket was taken for a silent one. And keepalive came only every 3 s.

**Fix.**

- Each agent has a second listener, whose kernel takes only packets that are signed with a key for that agent (`TCP_MD5SIG_EXT`, prefix 0).
  Its port is part of the agent's address, so agents that have never met know it. What that kernel acknowledges on a signed call is an answer. Neither a stranger
  nor another agent of the job can take one at a dead agent's port.
- Plain calls are made until a signed one has opened, and never after that. A signed call has 2 ms to be taken before the plain one is made.
- An agent that wakes calls before it accuses, since its own connections may have been lost meanwhile.
- Signed or not, a peer counts as jammed if its kernel says that it has no room, and answers on the other connection.
- In the second half of the timeout keepalive comes every second, and a call that is taken just before the timeout is given its time.

**Tests.** `SignedMesh.*`, `Signing.*`, `MeshOnLoopback.APausedPeerWithNoRoomAnswersThoughItCannotBeCalled`, `hostile.StartsAnyway`,
`sim.paused-host-loses-its-connections_*`, `sim.full_socket_behind_a_firewall_*` and `sim.paused-host-in-a-long-cut_*`. The simulator no longer
excuses a full socket, nor a reset between hosts that can sign.

**Cost.** An agent's address has one more field, and the agent one more port, if the range has one to spare. Each control packet is hashed
with MD5 at both ends; data is not. A path that stops passing signed packets in the middle of a job is a cut. One that passes only empty packets after a reset looks
like a pause at first, and is told after 6.6 s at a timeout of 4 s, where it took 4.3 s: see bugs 184 and 202. Where signing fails, the start may take 0.4 s more, calls
are tried ever more seldom, and the kernel may log them. With 256 launchers on four cores of one busy machine, four starts each took 6.7 to 7.2 s
before, 7.1 to 10.8 s with signing, and 6.9 to 8.8 s on a network that drops signed packets. There one host does the work of all 256.

**Tries that failed.** To try every peer both ways at once made that start twice as slow. So only a few signed calls are made until one has
been answered. One listener with a key for each address that can sign would break as soon as two agents share an address.

**Given up** where agents can't sign. In one run a firewall resets a paused host's connections. In another the host's agent dies behind that firewall, and a stranger listens at its port and
says nothing. The packets are the same for ever. The first run must name nobody, and the second must name the host.

**Open where agents can't sign.** A kernel that takes a plain call proves nothing, so either the paused are named or a stranger keeps the
dead alive. `known_bugs.69-paused_host_reset` shows it. And a paused agent's queue must have room for a call from each peer: see bug 71.
Signing has been tried on one recent kernel only.

**At a timeout of 2 s.** Though the agents sign, a paused host whose connections are silently dropped was named in 4 seeds of 200. A call that was kept for it had been dropped
too, and was replaced only after 2.5 s. That is now three quarters of the timeout at the most, on a fast network: `sim.kept_call_is_dropped_too`.
One seed in 500 was left, such as 336. In it, a cut of 0.8 s begins just before a probe and hides the next, so that the last answer is 2 s old.
Since the fix of [bug 280](280-one-lost-probe.md), none of 6,000 is.

**Attempt to break it.** A paused host outlasted resets, forgotten connections, loss and a cut of 24.9 s, and was named in time when it was then cut off or killed.
Jobs started at once and told a crash in 0.3 s with NAT, IPv6, SYN cookies, dropped or stripped signatures, firewalls that open only the range, and restarted launchers.
Nothing about MD5 reached the kernel's log, on one recent kernel. But the fix had caused bugs 202, 203 and 205, which are mended. It had also missed that the keepalive interval
was rounded up: at timeouts of 11 to 15 s, 21, 22 and 24 s, a cut of five sixths of the timeout named a healthy host in up to 45 seeds of 200. It is now rounded down, to no less than
a second, at the cost of up to twice as many probes at such timeouts. `sim.paused-host-in-a-long-cut_11`, `sim.cut-heals-in-time_11` and both at 21 s fail without that.
