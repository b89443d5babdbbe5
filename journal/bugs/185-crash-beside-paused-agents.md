# Bug 185: a crash is not told while most agents are paused (open)

**Found by** an outside check against the promises, at commit 3bbd24f.

**How it shows.** In a job of two launchers the first is paused, and a process on the second host is killed. Even its neighbour there
is told only when the first wakes or passes the pause limit. It is the same with two of three paused. At 149963b it took 1.2 s.

**Cause.** It is the price of [bug 60's fix](60-two-lists.md): agents that are no quorum without the paused tell only what has been decided.

**Why bug 60's fix stays.** To tell at once is what gave bug 60, where survivors went on together with different lists. That wrong answer is worse than this wait, in which nothing is lost.

**Given up,** for a crash that comes once every process has voted for the epoch's end. Take two runs in which the paused agent's processes are paused with it. In one they were told `done` just before, and in the other they were not, and the
paused agent has just ruled the epoch failed. Those that run have heard the same in both, and P6 demands different outcomes.

**Left to try,** for a crash at any other time. By votes alone the running agents can't bind a quorum that they are no part of: it may wake while they are paused, and decide another list. But a paused agent's kernel
acknowledges what it is sent, which a cut one's does not. So an agent could tell a list once every paused agent's kernel has it, if no agent tells any list before its own proposal has been acknowledged and it has read all that
came before that. Exits on the paused nodes would go in the next list, as [bug 186](186-second-crash-in-no-list.md)'s fix now allows. This is a second consensus, with sockets as its memory. It needs an answer for a reset, which throws away
what was acknowledged and not read, and for a full socket. It was not built.

**Test.** `known_bugs.185-crash_beside_paused_launcher`, expected to fail.

**With one paused host.** In an independent check, only the first of six hosts was paused, and in 4 of 15 runs a crash elsewhere was told only when it woke. By reading, an epoch was ending whose outcome it alone could know.
