# relay-kmer goes on from its checkpoint without being told

**Problem.** A job now [goes on from another's commit only when told](1700-going-on-only-when-told.md), and a job with several `Checkpoints` must name them all.
`relay-kmer` had two without names, and its `--checkpoint` has always gone on by itself.

**Going on.** The rule is there because the library can't tell whose commit it finds. `relay-kmer` can: the commit has a hash of all the reads, `-k` and `--min-count`.
To demand `--resume` would break every script and prevent no wrong answer, so it passes `Resume::any()`. If the user gives the launcher `--resume`, that demand holds, and an emptied directory is refused.

**Names.** `count` uses a `Checkpoints` only for its counters, and `unitigs` only for its graph, so there is now one. `any()` needs a name, and `subfolder = "."` keeps the files where every release has had them.

**The first format** knows an input only by its size and 4 KiB at each end. A genome that was masked in the middle got the old graph, with a warning.

| Option | Result |
|---|---|
| Warn, as before | The exit code is 0, and the graph may be wrong. |
| Count again | Always right, but a stored commit would then never open, and would be overwritten. |
| Refuse, unless `--trust-old-checkpoint` is given | Chosen. Nothing is lost, and only the user can know. |

**What stays.** The reads are compared after the restore, so a second job on the same directory still aborts the first, even if it is then refused.
