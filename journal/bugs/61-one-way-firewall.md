# Bug 61: after a firewall closed ports in one direction, some were never told

**Found by** the review of commit 149963b that made the first list of bugs.

An agent whose own connections worked saw its peers' kernels answer, heard nothing from them, and took them to be paused for ever.

**Fix.** An agent that has had nothing on the connection that it accepted, while its own works, calls the roll and says for how long. A peer that is running answers on the
same connection that it is held up, and says so again when the timeout has passed and its new calls have failed. Both ends then find the link dead, at the same time.
A plain clock on the accepted connection would have named a paused peer whose connection was reset, since that can't call again.

**Tests.** `sim.one-way-firewall_30` fails without it; `sim.blocked_ports` has such firewalls among other faults. There, 2 of 16,000 seeds got the news up to 2 s late when last tried. The one that was traced had the peers leave just as the link timed out.

**Cost.** While a connection is stalled, about six small messages a second on the other. An agent that is killed with such an answer unread resets its connection, and
that one peer learns of its death from the others, or after the timeout.

**Attempt to break it.** The script passes. 43,000 seeds with blocked ports gave no hang, and late news twice.
