# A resumable phase that runs the program's code touches one container

**The problem.** A k-mer counter admitted a key only if a Bloom filter had seen it, and the table's operation set the filter's bits through `local()`.
After a loss the survivors kept their part of the table, while the filter went back to the last commit. First sightings were not sent again, so second ones
were dropped. Three quarters of 2 million keys were missing, and the exit code was 0. The mirror image doubles: a handler writes to the resumed part, the write is kept, and the handler runs again.

| Option | Why not, or why |
|---|---|
| `local()` throws inside an operation | It misses a reference or a span that was taken before, which is how a fast program would write it. It also refuses harmless reads, and adds a test to a call that loops make. |
| Compare the other parts, and excuse those that got updates | An operation's write to a container that `make` also updates would pass. |
| Keep nothing if another part has changed | The answer is right, but a phase of hours would lose all its progress in the first real loss, with no sign before that. |
| No second container in any resumable phase | It would refuse `relay-kmer`, which adds up its totals beside the counts. With built-in operations that is right, since every slice is made again. |
| **No second container if the program's code runs on arrival** | One rule, which needs to know nothing about who wrote. |

**How it is judged.** `SideEffectCheck` looks when the phase starts and before it commits, so no update pays for it.

- No mailbox, and no other container with an operation of the program's, may have pulled an item. That costs a few counters. Gathers and disjoint sets run only Relay's code, and are free to work.
- If the resumed container's operation is the program's, the digests of all other parts of the job must be as they were. That includes scratch containers and those of another `Updates`.
  It costs two passes over those parts, and was not timed. A part whose values can't be saved has no digest, so it is refused unless it is empty.

**With a loss** the same check comes before a survivor saves its part. If it fails, that share is done again, and the retry is refused. A check before the commit alone
would miss an operation whose only write came before the loss. A container with `Combining` is exempt, since it goes back with the others.

**What it can't see.** An operation that writes to the program's own memory, a write to the resumed part from `make` itself, and an `operator+=` or `operator<` of the program's that has side effects.

**Tests.** `cluster.SideEffects`.
