# Bug 184: a host whose packets with payload are dropped was never named

**Found by** an outside check against the promises, at commit 3bbd24f.

**How it showed.** SYNs, acknowledgements and keepalives passed, and nothing else. Nobody was named, and a crash on a third host was told to all only after the fault.

**Cause.** A connection that takes no writes, beside a new call that the kernel has taken, passed for a paused agent. The acceptor speaks first, so such a call carried no data.

**Fix.** If the challenge is late, the dialler sends the part of its answer that does not depend on it. A paused agent's kernel acknowledges that. A peer is unreachable
once it has taken no data for the timeout, on the old connection or on two calls that were taken at least half a timeout apart. One cut can't catch both.

**Tests.** `MeshOnLoopback.APathThatPassesOnlyEmptyPacketsIsNoPause` fails without the fix. `MeshOnLoopback.APausedPeerTakesDataOnANewCallThoughTheOldConnectionTakesNone`
guards the other side. The simulator runs the rule, but has no such fault.

**Cost.** 32 bytes of the handshake may travel earlier. They are the same bytes in the same order, and none depends on the secret.

**Why not the window.** Bytes that stay unacknowledged though the window is open also mark a paused host whose connection a firewall has forgotten, which is bug 69.

**What is left** is of the kind of bug 142. The clock starts with the first call that fails, so the news came after 6.1 s at a timeout of 4 s, and after 36.1 s at 30 s.
Where only the host's own payload was dropped, it took 9.8 s at 4 s. Until then the host counts as paused, so another host's crash may be told without it, as in bug 186.

**A path that passes only packets of up to about 130 bytes** is fixed too. Nobody was told, not even of a crash on another host. The handshake fitted and the messages did not, so each new connection
opened, counted as an answer, stuck and was replaced. A further clock could have named healthy hosts on a lossy network. Instead the messages now get through: after two connections in a row that did not
carry their first messages, the next sends all in packets of 32 bytes (`MSG_EOR`), which is no more than its handshake needed. The host is then treated like any other with a wrong MTU ([bug 72](72-only-small-packets.md)).

`MeshOnLoopback.NewsGetsThroughAPathThatPassesNothingLargerThanTheHandshake` fails without that. At 130 bytes and a timeout of 4 s, the crash is told after 3.1 s. Without a crash, the host was named
at the second failure, at 130 and 160 bytes, and after 7 s at 100 bytes. The cost: congestion can bring such a connection about too, and it sends more packets for as long as it lasts. So only every
other one of a run of failures does. The bytes on the wire are the same. Before Linux 4.7 the kernel may join the packets again.

**Attempt to break it.** The first script passes (6.2 s), as do one-way and unsigned variants (6.1 to 10.4 s). Paused hosts under 25% loss, delay, crowds, cuts and forgotten connections were not named
through this fix. It found the path that passes only small packets, and [bug 200](200-crowded-host-named.md), which is older.

**An attempt to break the small packets** found nothing. With limits of 100 to 160 bytes, and 130 bytes in either direction alone, the crash was told in 1.9 to 3.8 s and only the crashed process was named.
A long life of a connection in small packets was not tried.
