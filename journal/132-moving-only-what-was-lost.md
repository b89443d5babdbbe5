# A restore repairs the commit, and moves only the keys of those that went or came

## The problem

On eight hosts of two processes, with links of 50 Mbit/s and an array of 384 MB, one killed process stopped the job for 35 s, where a phase took 10.
Every element changed its owner, and the restore then committed everything again, with two copies.
[The map](141-keys-partitions-and-owners.md) cures the first. That commit alone takes 17 s, so the second needed a cure too.

## The design

- **Owners.** Rank 0 rebalances the map of the commit, and every container of the `Updates` follows it. A survivor is known by its rank in that commit, not by `previous_rank()`, since several
  regroups may have passed. Weights and newcomers are the same call. A filled scratch container, or an earlier `State` on the same `Updates`, pins the map.
- **Arrays.** A partition is a range of a home's rows, and a part is its partitions one after the other. So `values()` stays dense, a fresh map is the documented layout, and runs move by `memcpy`.
- **Repair.** The commit stays as it is. Only the copies and the parity that are gone get new holders. A hand-over is the same plan, with the leavers as sources that may hold nothing.
- **A sequel.** The restore commits only what is new: ranks, owners, attempts and receipts. A part that is salvaged later belongs to the sequel.
- **What a phase has applied is not copied**, since it can be made again. If its owner is lost later, those keys go back to the commit, whichever attempts had added to them.
  A replay follows each update through the attempts, and counts it as missing again where its owner was lost.

The last point alone would never finish under steady losses, since each throws away more. So a restore also commits the half phase once that adds at most a quarter to its traffic,
at the fourth attempt, or if a small state has a directory.

| Option that was not built | Why not |
|---|---|
| Commit everything again, as changes | A hash map's shards have no stable order, and an array's are cut anew. |
| Each owner keeps its own receipts, with no sequel | A lost owner's receipts are still needed for keys that it has given to a newcomer. |
| A map for the whole job, made at the regroup | It would change owners for programs without a `State`, and travel in the roster. |
| Stay with format 3 | An array's shard had room for one run, and an attempt could not say which earlier ones a loss undid. |

## What it gains

One run each, several side by side on three cores of a busy machine. The array keeps its owners. All tables were right.

| Seconds | Calm | A process is killed: the restore; the job | A host is killed: the restore; the job |
|---|---|---|---|
| Before | 53.0 | 35.0; 90.6 | |
| This alone, with full copies | 52.7 | 7.1; 74.4 | 13.2; 79.7 |
| With [parity](133-a-code-for-large-parts.md) too | 33.0 | 8.4; 46.8 | 15.4; 52.7 |

The first kill fell into a commit, and the others into the middle of the second phase. With parity, kills at four moments made the job 1.40 to 1.55 times as long.
**The aim of 1.2 is missed.** I had counted only the restore. But the next commit can't travel as changes, which costs about as much again with copies, and half as much with parity.

`relay-bench --resume` has a small table, and gains nothing. A killed process made it 1.12 times as long before, and 1.15 now; a host 1.20; two hosts 1.22 before, and 1.20 now.
It was 1.18 and 1.28 while a small commit was first repaired and then replaced. With a kill every 2 s, neither version finished while other jobs shared the three cores, probably since the replay took the time between kills. Alone on them, this one took 75 s.

## What is left, in order

1. Cut an array's shards at its partitions, and keep the stripes of groups that lost nobody. The commit after a loss could then travel as changes.
2. A replay makes every slice again, and tests a missing update against every attempt. Slices that all owners have in a commit could be skipped, if their digests were kept.
3. The last round after a loss has few slices, and leaves most links idle. Weights don't count for slices either.
4. With a directory, a leaver does not hand over what it has salvaged.
5. Every inventory carries the map, and rank 0 plans alone. Nothing above 36 nodes has been through a loss.
6. Python's arrays have no `keeps_owners`, since a restore would move the memory under their views.

Traps: the restore frees a salvaged part as it loads it, so until the phase is resumed only the container has that work, and a failure must salvage it again.
Two victims of one fault may be in different lists, so a test can't name a moment by its generation.
