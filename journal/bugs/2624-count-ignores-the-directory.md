# Bug 2624: `relay-kmer count` ignores the launcher's directory in silence

**Found by** a model that tested Relay as a new user.

**How it shows.** `relay-kmer count` ignores the launcher's `--checkpoint-dir` and `--resume` in silence. Its commits are only in memory.
It exits with 0, and never makes the directory. The counts are right.

**Cause.** Only `unitigs` can tell whether a directory is of the same reads, so `count` dropped both settings.

**Fix.** `count --resume` refuses the launcher's `--resume`, as any `Checkpoints` without a directory does. Any `count` says once that it saves nothing in a directory that it is given.
That is no refusal, since a script may give one directory to `count` and `unitigs` in turn. To keep the counters on disk would be a new feature.

**Test.** `kmer.recovery.Checkpoints`.
