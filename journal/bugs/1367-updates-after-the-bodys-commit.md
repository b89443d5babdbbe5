# Bug 1367: a loss dropped what a body did after its own commit

**Found by** an independent check of the clients, by reading. Another found the form with two commits.

**How it showed.** Each round of `phases()` called `run_resumable`, and then added to another counter. After a loss in the next round, that addition was missing, and the job ended well. `State::run` has the same loop.
So it was with a write through `local()`, and a join of `DisjointSets`. A body that filled two maps by two calls of `run_resumable` gave 32,000 and 24,000 after a loss between them, and 24,000 twice without one.

**Cause.** The commit counted the round as done, so a restore skipped the rest of its body.

**First fix.** After such a body, the phase is finished. It is misuse if the body has committed again, a kept container has been sent an update, a kept value differs from the commit's,
or a part's digest differs from the one that was taken after the commit. So the program fails in its first run, without any loss.

The digest is a sum over the entries, so `reserve()` does not change it. `DisjointSets::finish()` rewrites the trees only to read them, so there the roots are counted instead.

| Not chosen | Why |
|---|---|
| Commit again | That leaves the gap between the two commits. |
| Put off the first commit | That takes back a commit that had returned `done`. |
| Note each call of `local()` | Readers call it too, and a writer may have an older reference. |
| Compare the part with the commit's bytes | It saves one pass, but `reserve()` changes their order. |
| Refuse a second commit as it is called | Python can't tell whether its loop has been left by `break`, after which commits are free. |

**An attempt to break it** mended a refused program, and ran it again with the same directory. It went on from the refused body's commit, and gave 24 in place of 32.
The refusal now leaves the empty folder `incomplete` inside that commit, and a new job refuses a commit that has one.
A second commit was at first left unmarked, since it lacks nothing. But it counts two phases for one, and a mended program gave 48 in place of 64.
A body that made a container after its commit was left unmarked too, so now every refusal at a body's end sets the mark.

**Limit.** The check and the mark need one such body to come to its end, and another misuse can end it first. If a loss cuts short the only one that makes the mistake, the survivors can't know what the rest of it would have done.
Nor is a Python body checked that ends by `break` or `return`. What it does after its commit makes the same calls as code behind the loop, which may change anything.

**Cost.** For each body that commits by itself: one empty phase, in Python a broadcast, and two passes over the kept parts. With 4 million entries of a map in each of two processes, such a body with nothing else in it took 216 ms in place of 106 ms, on a busy machine.
Other bodies pay nothing.
A body that goes on into the next phase's work and commits that too was right if it also could start there. It makes the same calls as the wrong one, and is refused.

**Second fix.** That limit was a wrong answer, so a body may no longer commit at all. The call is refused before anything is saved, with or without a loss.
Python can tell a `break` after all, since the generator is closed. The checks at a body's end are gone, with their phase and their two passes, and the mark `incomplete` is only read.
Rounds of `run_resumable` were the one use for such a body, and that call now takes a number of rounds.
A body could still commit through a second `State` on the same `Checkpoints`, which gave 2 for 102 after a loss. That one's restore is now refused.

**Tests.** `state.cases.Bodies` and `python.test_state`.
