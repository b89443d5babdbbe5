# Bug 65: among hundreds of agents a crash is told late (fixed at 512, partly at 1,000)

**Found by** the review of commit 149963b that made the first list of bugs.

**How it showed.** At 149963b a kill was told after 21 to 88 s among 512 agents on one machine, where 5 s are promised.

**Cause.** Once a round of reports outlasts the timers, every agent pings every other, and ballots duel.

**First fix.** None of its own. Those of bugs 59 and 60 let the timers follow the round trip.

Launchers of one process each ran on one idle machine of 32 threads. One process was killed 5 s after the first epoch. Each cell has three runs, in seconds.

| Launchers | Commit | To start | Until the last was told |
|---|---|---|---|
| 512 | 3bbd24f | 3.8, 3.2, 2.8 | 0.6, 0.7, 0.5 |
| 512 | 5cf841e | 4.4, 4.8, 4.3 | 0.8, 0.8, 1.5 |
| 1,000 | 3bbd24f | 21, 20, 17 | 5.9, 3.2, 2.2 |
| 1,000 | 5cf841e | **61, 41, 35** | **nobody within 20 s; 20.8; 14.7** |
| 1,000, with too few descriptors to sign | 3bbd24f | 24, 19, 16 | 7.9, 2.7, 3.3 |
| 1,000, with too few descriptors to sign | 5cf841e | 22, 26, 18 | 6.0, 4.5, 5.4 |

**Signed connections (bugs 69 and 70) made it worse** at 1,000 launchers on one machine. `scripts/time-launchers` counts calls, packets and CPU, and showed why. That kernel manages about 1.3 million signed packets a second,
and keepalive alone takes half of them. Three things used up the rest:

- A signed call that had not opened in 9 s was joined by a plain one, so a slow start made 1.7 million calls for 1 million. The head start of 2 ms was not the cause: 250 launchers made no call too many, even on one core.
  The plain call now waits for as long as other signed ones keep opening.
- Every step visited every peer, which took 20 cores in an idle job that did not sign. A peer with nothing under way is now left alone until its next look, or until the poller has something for it.
  An idle job of 250 takes a third of the user time that it did.
- By the counts, though not traced: a late reply to a ping puts off the kernel's probe, which calls for the next ping. Among more than 256 peers the probe is now brought forward first.

| Launchers | With | To start | Until the first and the last were told |
|---|---|---|---|
| 1,000 | None of these | 62 | nobody within 20 s |
| 1,000 | None, and no signing | 22 | 3.0 to 8.3 |
| 1,000 | The first | 38, 32 | from 18; nobody within 20 s |
| 1,000 | The first two | 32, 27 | 16 to 22; 11 to 18 |
| 1,000 | All three | 34, 39 | 4.6 to 9.4; 4.3 to 11 |
| 1,000 | All three, on a busier machine | 37, 53 | nobody within 20 s, twice |
| 1,000 | All three and no signing, on that machine | 23 | **2.4 to 2.7** |
| 512 | All three | 3.7, 3.9 | 0.6 to 0.8 |

In the two rows of the busier machine the processes stayed when they were told. In the others they exit, and their launchers' farewells hold up the news.

**So the mends were not enough, and signing is undone there.** Agents don't sign if the launchers on their machine, times those of the job, are over 512 × 512. One launcher on each of 2,000 hosts still signs.
That rule has only a unit test: the row without signing was timed with too few descriptors, which takes the same branch.

Every agent announces its kernel's boot id, and the rendezvous counts them. Containers on one kernel are one machine. So are virtual machines that were cloned from one running snapshot, since they share that id.

**Cost.** The announcement, the layout and the placement each have one more field. On such a machine bugs 69 and 70 are as open as where the kernel can't sign. A path that takes a signed call's bytes and drops the reply gets its plain call up to 9 s after the last other call has opened, where it was 9 s after its own.
Among over 256 peers a ping may come 0.1 s later.

**Left to try.** With processes that exit at once, the last of 1,000 was told after 8.3 s before these mends, without signing, and that was not timed again. News that goes through a leader, and not from all to all, would take a thousandth of the messages.

**Tests.** `Mesh.MakesNoPlainCall*`, `Mesh.NorBecause*`, `Mesh.LeavesAQuietPeerAlone*`, `Mesh.AmongManyALateReply*` and `Placement.*`.
`known_bugs.65-many_agents_told_late` has 512 launchers, where the bug stays away. CI has no case of 1,000, which takes all cores for a minute.

**Attempt to break it.** Cuts, resets, reboots, kills and the pause limit were told in time in 75 scripted jobs, at timeouts of 2, 4 and 30 s. Jobs started as before in ten ways of spoiling signed packets. No more than 100 launchers were tried.
But the launchers of a machine were at first guessed from its ports and cores. That switched signing off in jobs far below the rule: 800 hosts with four launchers each on cores of their own, and over 512 hosts under another launcher, whose agents announce neither.
And it missed launchers in network namespaces of their own. They are now counted, and three tests of `Placement.*` fail with the guess. No job of those sizes was run.

**At f9f4d6a,** in three runs of `scripts/time-launchers` on an idle machine of 32 threads: 512 launchers, which sign, started in 3.9 to 5.7 s, and the last was told of a kill after 0.7, 0.7 and 0.8 s.
1,000, which don't, started in 17 to 21 s, and the last was told after 2.4, 2.5 and 2.8 s. The 8 s of a run at 65b7d43 did not recur, but three runs do not rule it out.
