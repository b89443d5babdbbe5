# A long phase commits its finished slices

This replaces the design of [69](69-resuming-a-phase.md), [75](75-resuming-the-count.md), [134](134-what-resuming-costs-a-calm-phase.md) and [1720](1720-side-effects-of-a-resumable-phase.md).

## The problem

Owners counted each sender's updates. After a loss the survivors kept their parts, every slice was made again, and only the missing updates were sent. Call that *tallies*.

- They kept no progress in the input. With a kill every 6 s, a phase that reads for 8.4 s never ended.
- They allowed one container, and switched off bundles, sums for a hot owner and merging.
- Each round of slices was an epoch. On 500 machines a resumable phase took 33 s, and a plain one 22 s.
- Survivors kept writes that nothing could trace ([bug 1702](bugs/1702-a-slice-writes-through-a-reference.md)).

## The design

A commit of slices is an ordinary commit with the same number of phases, the values of the commit before, and a list of ranges of finished slices.
Each process makes its share without waiting for anybody, and stops after a slice once an agreed time has passed. Then the epoch is finished, and rank 0 decides whether to commit.
Processes may have made different numbers, so what is left is dealt out anew. That also makes the job's size irrelevant.

**When.** A commit is due after 16 times its cost, which adds 6% at most. The cost of the last commit is no guide, since a map starts empty: the first commit of slices would have cost 0.3 to 0.7 of the phase.
So at each stop all pack and send a 32nd of their parts as a trial, or up to an eighth of small ones. For an array on capped links that gave 7.2 to 7.8 s, and the commit then took 7.1 s.
Young's rule needs a time between losses, which is unknown until there are some. It applies once there are.

**On notice.** Every agent already knew of every notice, and now shows that to its processes. They stop after their slices, and commit if that is quicker than to do the work again. The leaver's agent waits for that, for 15 s at most.

**What stays as it was.** A program may change another container before the call, and does so again after a loss. Such a phase, and one that changes a scratch container, commits only at its end.
Formats 1 to 4 store attempts and receipts, so the makers' half of the tallies stays, to read those.

## Options that were not built

| Option | Why not |
|---|---|
| Stop after an agreed number of rounds | It needs a first stop to learn a round's time, even in a phase that is too short for any commit. Stopping by the clock can leave some a slice ahead, but that costs as much on average as the wait at a barrier |
| Stage a round's arrivals, and apply them when it is done | It keeps the epoch for each round, and the replay of all input |

## Measurements

Tallies were last in commit c37f2550. Eight hosts of two processes are network namespaces with links of 25 Mbit/s, on a busy machine. The faults strike 4.5 s into the phase. One run each.

| Seconds for a phase and its commit | Tallies | Commits of slices |
|---|---|---|
| Random sums into an array as large as the traffic; a plain phase takes 15.8 | 16.2 | 16.1 |
| The same with a killed host | 29.4 | 30.8 |
| The same with a drain | 35.4 | 37.2 |

That array's commit costs 0.7 of its updates, so it commits no slices, and the repair dominates. For counts, tallies were clearly cheaper through a loss, which led to [snapshots](1872-snapshots-between-commits.md).

With costly input, 64 slices of half a second on four processes, a calm phase takes 10.2 s with either design. With a kill every 6 s, tallies never end. Commits of slices ended after one kill.
The first rule heeded losses only from the second on, and needed three kills, or five on an overloaded machine. So one loss now makes cheap commits frequent, though never more than a quarter of the work.

On 256 real machines of 16 processes, with 4 million counts each and before snapshots, a resumable phase took 28.0 s, a plain one 25.8 s (1.085), and 08f545a7's resumable one 40.7 s.
With links of 160 Mbit/s it took 39.1 s, against 110.7 s. Those are single runs, and the gain is that of all the day's changes. Since stops are that dear, none is planned shortly before a phase's end.

**What slipped through.** The first version looked only at scratch containers for effects that no commit has. Review found three more, each a wrong answer after a loss: the `State`'s values, the answers of a `Gather`, and the containers of another `Updates`.
The program's own memory remains, which nothing can see. Nor is a slice compared with its earlier self any more, so slices that depend on the job's size go unnoticed.
