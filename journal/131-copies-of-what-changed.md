# A copy for another host travels as the words that have changed

**The problem.** The job of [the last entry](130-whom-a-regroup-waits-for.md) got one commit between two kills, and took 198 s for 71 s of work.
It has eight hosts of two processes on links of 50 Mbit/s, a table of 8 MiB, and a million updates in a phase. Timestamps in rank 0 showed where 2 s go:

| Step | Seconds | Bound by |
|---|---|---|
| The list | 0.33 | The 0.3 s in which losses are gathered |
| The regroup, new conveyors and the plan | 0.13 | |
| Dealing out | 0.11 | The link of the replacement's host |
| The restore's copies | 0.40 to 0.53 | All links: 2 MiB each way |
| The rest of the phase | 0.15 to 0.30 | The link of the replacement's host |
| Its commit | 0.40 | All links |
| The next phase and its commit | 0.31 and 0.40 | All links. The kill comes in the middle |

I had expected the dealing to be the cost, since "a restore moves every entry". With a replacement the job has its old size, so the survivors deal to themselves. The cost is the copies, three times in each round.

**Options.** The first three were only calculated.

| Option | Saves in each round | |
|---|---|---|
| A restore that repairs the old commit, and copies no salvaged part | 0.17 s | The replacement's host still takes 1.5 MiB. Receipts would have to outlive a second loss uncopied. |
| All first copies before any second, so that a commit is whole sooner | 0.2 s, if the kill falls there | Still less than two commits in a round. |
| No copies in a restore before a short phase | 0.4 s | It gives up "a restore makes new copies before it returns". |
| **Send only what differs from the copy that the holder has** | See below | A phase changes 63% of this table, and the rest of a phase far less. |

A delta has a mask for each 64 words, the changed words, and the checksum of the whole shard. The holder builds the new shard beside the old one, so nothing that is held or stored has another form.
In a commit, the holders have the last one. In a restore, rank 0 tells each process which of its copies are still there. Salvaging overwrites a process's own shards, so it keeps their masks, a 64th of their size.
A shard goes whole if its size has changed, or if a delta would be over three quarters of it, as 16 sampled blocks show first.

**What each gains.** One run each, side by side on four cores of a busy machine. All tables were right.

| Deltas | The job | Traffic |
|---|---|---|
| None | 198.0 s | 5,497 MB |
| In commits | 131.8 s | 3,740 MB |
| In restores too | 111.4 s | 2,984 MB |

Beside seven or more other such jobs on the same four cores it took 122, 142 and 122 s. A round that is short of processor time falls back to one commit, or none.
One later run had only 79 commits after 150 s, with none lost. From the 33rd kill on its restores took 1.0 to 1.9 s, and even the kills came late. Other tests shared its cores for the first 88 s, which does not explain the rest.
What else ran there was not recorded. The same build alone then took 101.8 s, through 50 kills.

**What it costs.** Four processes of one host commit 64 MiB each. These are milliseconds, the median of three, in two runs.

| Words changed | 0% | 10% | 30% | 50% | 70% | 100% |
|---|---|---|---|---|---|---|
| One node, whole | 58, 67 | 57, 56 | 56, 56 | 55, 57 | 59, 57 | 60, 55 |
| One node, deltas | 106, 90 | 153, 128 | 173, 163 | 177, 168 | 214, 184 | 61, 52 |
| Four emulated nodes, whole | 131, 105 | 136, 109 | 123, 109 | 110, 109 | 117, 108 | 111, 120 |
| Four emulated nodes, deltas | 122, 104 | 152, 127 | 187, 167 | 227, 195 | 265, 245 | 116, 107 |

I had guessed that loopback TCP would come out even. It does not, so only a holder on a host of another name gets deltas.
From these figures, a delta of half the words pays where a process has less than about 0.6 GB/s of its host's link, and one of 70% below 0.25 GB/s. Real machines were not measured.

**Traps.** Emulated nodes share a name, so only `state.events.CopiesOfChanges` sends deltas between real processes. The simulator's shards are smaller than a block, and go whole.
I ran it once with blocks of one word and every delta taken: 1,000 runs broke no promise, and without the masks of the salvage 13 of 300 did.

**Left, in order.** Measure on real links, and choose by the link's speed if fast ones lose. Give the simulator tables that are large enough. Find and apply changes with vector instructions.
A hash map that grows, and any restore into a job of another size, still send everything.
