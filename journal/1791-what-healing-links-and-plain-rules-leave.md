# What do healing links and the plain rules leave open?

[The open bugs](../tests/known_bugs/README.md) have a row and a case each. This entry has the rest, and why we stopped there.

## Wrong answers and lost commits

| What | Why it stays |
|---|---|
| A slice of `run_resumable` writes through a reference that it took earlier (1702) | Nothing traces such a write. A phase that keeps no tallies would make it harmless. |
| A newcomer differs in a shared library or an imported module (1303) | [Narrowed since](1900-files-of-one-name-are-alike.md) to those that are loaded after the join. |
| An operation writes to the program's own memory in a resumable phase | Relay can't see it. The manual says so. |
| Any name can take an old unnamed commit through `subfolder`, until one has committed there | The option is the user's word that the commit is that name's. |
| `--resume=N` counts the phases of every name in the directory | Later stages may not have been made yet. A mistyped name then starts at phase 0, with right totals. |
| Behind a wrapper that hides the launcher, each copy of `relay-kmer` or `relay run` runs a whole job | Both are typed without a launcher. An empty standard input is refused, so no copy publishes an empty count. |
| A ruling names the end of a dead path that holds the last copy of dead processes' parts (1792) | [Mended since](bugs/1792-the-chosen-end-holds-the-last-copy.md). |
| Bug 211's other causes | Only the decision that lay with a paused agent was mended. |

## Costs

- A calm phase takes [8 to 9% longer](1750-a-link-outlives-its-connection.md#on-a-quiet-machine) over loopback where each process has a core.
- Hosts on two kernels of equal size hold about 3 times their part in copies, where they held 1.3. That is the price of outliving one kernel,
  and clones of two snapshots pay it too. Clones of one snapshot don't.
- The digests around `run_resumable` were not timed.

## Links

- Each conveyor still has its own connections, and a regroup makes them all again. The transport knows nothing of credit, so that it can be shared.
- `deaf_links` and `RefusalWatch` stay for UCX, whose links neither dial again nor take detours.
- Connections that fall silent together are each found out when next used. That stalled a job for up to 7 s. A host whose paths all drop large
  packets was named after 12 s at a timeout of 4 s.
- Paths that drop large packets stalled a job for 9 to 12 s before it went round them.
- By reading, a forwarder that has opened its links early reports no dead link until it begins the epoch.
- The checker of `relay-chaos` still lets either end of a bridgeable cut be named in its random runs. The fixed scenarios and the simulator don't.

## Lesser faults that have no case

- At the start, one host of another build ends a job even with `--min-nodes`, and `--restart` tries a refused build ten times.
- A second `relay-kmer` takes over a checkpoint directory, and so aborts the first, before it has compared the reads.
- A `Checkpoints` that is made inside the retried function is refused only at the first retry.

## Tests

- The simulator draws more faults than it did, so 17 of the seeds in `tests/known_bugs` no longer show their bugs (69, 142, 185, 211, 1340 and 1521). They need new ones.
- The simulator has run 73,000 fresh seeds with detours, of the 100,000 that are the goal. The last 40,000 were on eaaabef5, and two broke a promise:
  [bug 1793](bugs/1793-a-reset-seen-just-before-a-nap.md), and a minority's list that names a process which has just left (211).
- The agent's fuzzer found that a process could make the agent load a `bool` that is neither 0 nor 1. A table of 1 KB had kept it from reaching those flags. They are now bytes.
