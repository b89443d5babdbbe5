# Helpers for a hot owner

## The problem

With 30% of a count's updates for one of 32 processes, that one works while 31 wait, and a faster table [gained only 1.15 to 1.37](142-counts-wait-for-their-segment.md).

## The options

| Option | Why not, or why |
|---|---|
| Combine at the sender, in a larger table | A sender meets each of 4 million hot keys 1.5 times. Only all senders together repeat them. |
| Node-mates apply to the owner's table in shared memory | Locks or atomics in every table, and a paused process could hold one. |
| Replicas on the owner's node-mates | Shares the work, but not the load on that node's link. |
| Replicas in the map's own conveyor | A helper must hash each arrival to see that it is not its own, and sends after it has closed, so every phase of every map needs the slower ending. |
| **Replicas on all processes, by key, in a second conveyor** | Each key has one helper, so the owner gets one update a key. The order in which chutes close already says when all is merged. |

Only the last was built, as `Spreading<Operation>`. Each sender samples one update in 251, and names the hot owners after 512 samples. Senders need not agree, since either way is right for any update.

## What was measured

32 processes shared three cores of a busy Intel machine, so this is processor time, which with a core each would bound the phase. Each sent 5 million updates, 30% of them to rank 0's million keys. Three runs in turn:

| | Rank 0, seconds | Millions that it pulled | The others' mean, seconds |
|---|---|---|---|
| `Add` | 0.80, 0.91, 0.81 | 51.5 | 0.19, 0.20, 0.19 |
| `Spreading<Add>` | 0.35, 0.36, 0.35 | 11.6, 9.8, 11.2 | 0.23, 0.22, 0.22 |

It is off by default. It takes a second conveyor with its memory and its epoch, and a loop that waits in `progress()` for a count to arrive would never end.

## What is left, in order

1. Time `relay-bench --kmers 10000000 --items 20000000 --pattern hot --spread` at 1 x 32 on a quiet machine, and uniform traffic with `--spread`.
2. A helper that has reached `finish()` and emptied its table only passes updates on. That is about half of what rank 0 still pulls. It needs a step between the end of one chute's epoch and the closing of the next.
3. Python has no such option, and resumable phases don't spread, since they count each sender's updates at the owner.

Trap: a closed conveyor stays closed whatever `advance` is told later, so a helper that held an update back then would lose it, and only in a race.
