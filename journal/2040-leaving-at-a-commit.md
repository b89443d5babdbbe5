# A host with notice leaves at a commit

This changes [190](190-notice.md) and the notice of [1870](1870-a-long-phase-commits-its-slices.md). The rules of [830](830-a-leaver-stays-until-it-has-handed-over.md) on heirs and tries stay.

## The problem

A notice failed the generation. The next began with a hand-over, in which the leaver's link carried all that it held while the job stood still: 6.7 s of a phase of 16.5 s, among 32 hosts.
A second regroup followed. A phase that was not resumable was redone as well.

## The design

In every commit, each process already sends each of its shards once, toward its parity. If the receiver keeps a leaver's shard, the hand-over has happened at no cost.

- **The agent waits** while a commit is in sight, for 15 s at most. A plain phase is taken to be as long as the last. A resumable one runs to its end if that fits, and otherwise stops.
- **That commit places everything on those that stay** (`commit_places.hpp`). The leaver sends each shard to one of them, which has it copied like one of its own.
  Whether anybody is leaving is one more word in a sum that the commit makes anyway, so a calm commit has no further epoch.
- **The hand-over follows in the same generation,** and usually finds nothing to move. The leaver goes, the list names it as before, and the rest regroup once.
- **Whatever is left goes by the repair of a restore:** older pieces of a chain, other `Checkpoints`, and everything if no commit comes. A slow leaver is a source only for what no parity gives.

So there is one hand-over, with one judge of whether a leaver may go, and two moments for it. A leaver that can't wait for a commit makes the moment by regrouping, and pays for two regroups as before.
That is `leave()`, a slow host, a phase that is too long, and a program that regroups by itself, whose objection is not known at a commit.

| Option | Why not |
|---|---|
| Copy the last commit in the background | The leaver's link is as busy as any. In the main job the next commit replaces every piece, so the copies would be thrown away. It would pay for a large table that changes little. Not built |
| Wait for the commit, and then rebuild most of the share from parity | A rebuild moves 13 times the bytes. For a fifth of the hosts, many stripes have too few blocks left. Not built |
| The leaver sends all three copies itself | Its link would take three commits' time |
| Give an adopted shard a seat in a stripe | It needs a host outside the stripe and a global view. Copies need neither, so they are used up to a quarter of the job, where they add one part to each process |
| Leave in place of regrouping, after the list | Built first. The leaver was then in no list, and a program that shares out the work of `failure.lost` would miss it |
| Return `failed` from that commit | It is allowed, but a commit that is known to be done should say so. `State::run` returns `failed` after it |

A process that is refused memory in such a commit declines, as in a hand-over, and is not lost.

## Measurements

They follow.

## What it costs, and what is left

- **A host stays longer:** up to 15 s and a commit, where a plain phase let it go after 2 s. Hosts that get under 30 s need a lower `RELAY_NOTICE_WAIT_S`.
- A SIGTERM during the job's last commit now finds no later one, and is passed on when the program ends. That host's code may then be 143.
- Among 8 hosts a drain still costs 1.4, since the stripes of 7 hosts are narrower, and each adopts more.
- The trial of a commit's cost is too low where a link allows bursts, 0.4 s for 9 s. A leaver then stayed for 25 s.
- Old pieces move while the job stands still, and a leaver's snapshot is made again by a replay.
- Joining is as it was: a newcomer is admitted after a commit, catches up by the same exchange, and gets its keys in the restore. That is one regroup.

## What the simulator found

[A leaver that bridged another's dead path](bugs/2043-a-leaver-bridges-for-a-leaver.md) could cost the heir its quorum.
