# Bug 1030: one name for other work gets the old commit

**Found by** a comparison of the manual with the promises, and by reading, as what [bug 800](800-commit-of-another-checkpoints.md) left.

**How it shows.** A job on another input, with the same directory and no name, goes on from the old input's commit. So does a newcomer whose
script skips the job's only stage so far, if neither `Checkpoints` has a name. Nor is a change noticed in what an enum, or a program's own operation, means.

**Cause.** Relay sees neither the input nor the meaning.

**Attempt.** A `Checkpoints` now has a name, which decides in a directory and for a newcomer. That mends every program that gives one, and
forces one on any that has two under `--checkpoint-dir`. For the rest, [entry 1030](../1030-a-name-for-each-store.md) shows the runs that look alike,
and why the command line is no evidence.

**Second attempt.** Two forms had something to go by, and are now misuse. Two without a name that one job gives the same `directory`: the second of
two samples printed the first one's total. And a twin after a loss, which passed for a retry's although it was made before the loss, or the first was made outside the retried function.

**Cost.** A job that works in a directory, and opens it again with a new `Checkpoints` without a name, is refused too. It makes the same calls as two samples do.

**Old formats.** Formats 1 and 2 hold no names of fields. So a struct whose two like fields have changed places has the same label as one that has only gained its `RELAY_FIELDS`,
which must open.

**Fix.** The runs looked alike only because going on was the default. A job now does so only when told, a job with several `Checkpoints` names each once,
like values have names, and a struct of format 1 or 2 needs an option. See [entry 1700](../1700-going-on-only-when-told.md). What an enum or an operation means is left to whoever says `--resume`.

**Tests.** `state.cases.EarlierJobs`, `state.cases.Fence` and `state.formats.EveryFormat`. `launcher.test_catching_up`, the two of a newcomer with another name.
