# A hot owner gets helpers without a switch

## The problem

With 30% of a count's updates for one of 32 processes, the floor is 1.8 times commit 266894c7. Only [`Spreading<Add>`](147-helpers-for-a-hot-owner.md) could reach it, and that
could not be the default: every map would have a second conveyor, whose epoch ends before its own can, and a loop that waits in `progress()` for a count would never end.

## The options

A helper sends after it has received, so it must not close too soon. Only the last was built.

| Option | Why not, or why |
|---|---|
| End the map's epoch when it is quiet, as a mailbox's | Slows the end of every phase, and a helper does not learn when to send its sums. |
| A second epoch on the same conveyor, if anybody has spread | All must agree on that, the hot owner too, and no record that it owns can tell it. |
| **Leases: a sender asks, uses those that accept, and releases them** | A phase without a hot owner sends nothing more. A process that had finished before it was asked does not help. |

- **No key or amount is reserved.** A record whose key the receiver does not own is for a helper. With the amount 0, -1 or -2 it is a signal, and the program's own such amounts go straight to the owner.
  Until a process is asked it only looks for zeros, and hashes nothing.
- **Sums leave after a lull of 50 ms, or after a second,** also while the helper waits in a collective. So `progress()` still delivers everything.
- **One very hot key** would only make its helper hot. So a sender adds up the keys of such a helper itself.
- **Hot is three times the share,** not 1.5. That is from arithmetic on a table in the cache, and was not tuned.
- A helper's table holds only keys that their owners will hold too. A map with a cap on its buffer takes no detour, so the cap holds exactly.

It needs amounts as signals, so it is only for integer addition. `Spreading<Min>` and spreading for arrays went with the wrapper.

## What was measured

Seconds on 32 threads of Zen 3, three runs in turn, all verified, with `relay-bench --kmers 10000000`. **Neither machine was quiet:** in some runs the
host withheld a fifth of the processor time.

| Series 1 | 266894c7 | 5916c770 | ... with `NOSPREAD=1` | Ratio of medians; of best runs | Floor |
|---|---|---|---|---|---|
| 1 x 32, hot, 20 million each | 6.29, 5.58, 5.50 | 2.55, 2.14, 2.07 | 3.88, 3.61, 3.74 | 2.6; 2.7 | 1.8 |
| 1 x 32 | 4.71, 8.59, 6.12 | 5.36, 3.07, 3.14 | | 1.9; 1.53 | 1.5 |
| 8 x 4 | 5.74, 16.03, 5.90 | 17.90, 5.51, 4.33 | | **1.07; 1.32** | 1.5 |

| Series 2 | faad6222 | ... with `Spreading` | f5e7471b |
|---|---|---|---|
| 1 x 32, hot | | 7.37, 1.94, 1.67 | |
| 1 x 32 | 9.73, 3.37, 3.17 | 8.52, 3.97, 3.21 | 3.44, 3.23, 3.44 |

So the wrapper was probably somewhat faster when hot, since its helpers did not hash every arrival.

**What it costs.** In a profile of even traffic on three cores of a shared Intel machine, looking for zeros took 4% of the count. With 32 processes on those three cores, where
nobody waits for the hot one, two hot runs took 3.23 and 2.29 s for 2.28 and 1.52 without helpers.

## A wrong answer that the first version gave

An independent check found keys with the value -2 in processes that did not own them. A process that waits in a collective sets arrivals aside
before its phase begins, so it could hear an ask then. The start of the phase forgot that, and the release was taken for an update. On a new map it hung instead.
Our tests had always begun the phase first. A signal is now known by its amount and its foreign key alone, and a chute counts as closed until its first phase.

## What is left, in order

1. **8 x 4 misses its floor.** It takes 15 ns an update more than 1 x 32, and the floor needs 6 of those. [Bundles](291-bundles-without-a-switch.md) were tried for it, and lost.
   Of the rest, on that Intel machine, applying is 33%, making and pushing 28%, and logging 15%.
2. 1 x 32 is only just at its floor. The log stops at any amount but 1, so a batch that it takes whole need not be searched for zeros.
3. Other sizes were checked only for their answers, and so was Python. Nothing was timed on Zen 5.
4. Thread handles and resumable phases don't spread. Where one host has few cores for all processes, nobody should.

Traps: the update that begins a phase is sampled before `begin_phase()`. And a helper that waits for a release must not report work, or it would never nap.
