# The promises of a State, with parity

A short check of commit 9ae5d18e, by a model that had not seen the source. Hosts were network namespaces on four cores of a shared machine.

## Promises checked

- A confirmed commit is never undone, and a restore gives all of one commit, even if a loss strikes it.
- Any two nodes may be lost, and any number may leave. Beyond that the state is back, or said to be gone.
- Each update of a resumable phase counts once, through any number of losses.
- With a directory, survivors and a new job of any size go on from the last commit.
- All of that holds with parity, `keeps_owners`, weights, and a set that erases. `all_reduce` is right after a regroup.

Every process compared its part with the serial answer after each commit, and the judge added up the keys.

## Tried

- 50 drawn jobs of 4 to 9 hosts, equal and ragged: 873 commits, 225 restores, 97 leavers, 65 processes that came back.
  16 jobs had a directory. 6 had the default `large_part_bytes` and 4.8 MB a process, and the others a small limit.
- Their faults: two hosts crashed (18), killed with their launchers (8) or cut off (19); a second loss aimed at the restore (12); a series of losses, each
  just after the last restore (29); leavers, also with crashes and pauses (31); more than two hosts (5); a new job on the directory (3).
- 11 more such jobs, with 2 more new jobs on a directory. 4 others were stopped unjudged within 10 s of their start, for lack of time.
- The earlier clients: 10 jobs of items, 4 of plain commits, 2 of relay-kmer.
- The new client's 3 planted errors were caught, and its clean run passed. 8 of the plain commits' 8 such runs ended as wanted within 25 s.

## Found

No wrong table, lost commit or hang. The new client was told that the state was gone 4 times, each after more than two hosts were lost without a directory.

Drain (3), SIGTERM (4) and evict (3) ran in 6 jobs on a working build near 142d9f66, which had no parity. Once, SIGTERM came during a regroup that admitted a returning host.
The leaver said "nobody could take over" and its launcher exited with 1, although five older hosts stayed. No data was lost. The cause is not traced.

## Not tried

- Drain, SIGTERM and evict together with parity or resumable phases.
- That a restore moves only what was lost, that shares follow weights, and the figures for memory. Only the answers were judged.
- Kills aimed at a commit: they came at random moments. Whether a new job found half a phase on disk was not recorded.
- Formats 1 to 3, damaged files, lists, erasing in a map, other collectives, Python, and the planted errors of the client for items.
