# How does a host leave on notice? The ruling takes its vote, and `regroup()` hands over

**The problem.** SIGTERM to a launcher killed its processes, so a host with 30 s of notice was a loss, and three of them could take a commit along.
A program could catch the signal and [call `leave()`](96-leaving-with-a-commit.md), but only between phases.

**The steps.**

1. The launcher holds the signal back if a process has a `Checkpoints`. A `State` would be too narrow a sign: it exists only inside an attempt, and `relay-kmer count` makes none.
2. The agent puts `has_notice` in its report, and the job runs on for 0.5 s. That gathers a group. If every host has notice, nothing fails, and all pass SIGTERM on.
3. It raises the alarm. The ruling, which the old quorum decides, has the set `departing`. They no longer count in the ballot for the succession, nor in the next generation.
4. Its processes find a flag in their ledgers, and hand over instead of regrouping. A resumable phase has salvaged its part by then.

**Options for the quorum.**

| Option | Why not, or why |
|---|---|
| Leavers count until their farewell | If most hosts have notice and their time runs out, the rest have no quorum, though a directory or the copies would do. |
| A leaver resigns, with its last votes, as in a farewell | It runs on, so one agent could count a later vote of its while another relies on the last. Every wait for voters would need an exception. |
| **The ruling names them** | Nobody proposes a succession before the ruling is decided, so all proposers use one quorum. It needs no new message. |

They depart only if the rest are a quorum without them. The price is that of a farewell: of three hosts with one leaving, the higher of the other two can't outlive the lower.

**What the program sees.** `exit(0)` inside `regroup()` would skip destructors, and let `PROGRAM && publish` go on. Success would have it take its part for the result. So it gets `excluded`,
and the launcher, which knows better, exits with 0.

**What failed.**

- The simulator found a job that regrouped 232 times. All its hosts had notice, but each new generation began without reports, so each host saw heirs. The 0.5 s now start again in every generation.
- I let a ruling skip its 0.3 s of settling when all that had happened was a notice, or the leaving that follows. In 2 of 12,000 seeds a list then lacked a crash from just before the alarm, so I took that out. Its gain was not timed.
- A slice of `run_resumable` ran to its end after the failure, with its updates dropped. With 25 billion in a slice, the drain did not begin in 120 s. `update` now throws after 2 s.

**Cost.** Eight hosts on capped links, on a shared and very busy machine, in single runs and while a restore still moved every entry: one host 1.26 times a calm job, and three 1.32.
The host had left 1.8 s after the signal. The rest stood still for 3 s: 0.45 for the ruling, 0.8 for the hand-over, 0.3 for the second ruling and 1.4 for the restore.

**Left, in order.**

1. Nothing has been timed on real machines.
2. A phase that is not resumable must return by itself before its process can hand over.
3. `relay-kmer` keeps its super-k-mers outside a `State`, so a leaver's share of them is sent again, as after a loss.
4. Survivors run the program's phase once in the generation of the hand-over, only to fail. To skip that, programs that follow `rank_of_previous` would need a map across two generations.
5. Under other launchers only `relay drain` is a notice, and the exit code is the program's.
