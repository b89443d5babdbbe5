# Bug 1368: an `Updates` that only some processes destroy gives `broken_link` (open)

**Found by** a comparison of the documents with each other, as what bug 1062 left.

**How it shows.** One of two processes destroys its `Updates`, and the other runs a phase. Both are told `broken_link`, where the guarantees say `misuse`. Nobody gets `done`.
By reading, so it is if some destroy more than four containers at once.

**Cause.** The links close before a phase can compare the containers.

**Weighed, and not built.**

| Option | Why not |
|---|---|
| Call a link that its owner closed `misuse` | A process that caught an error, and unwinds on its way to a regroup, destroys the same things. Its job would end, with its commits. |
| Keep every conveyor until the next phase is done | A right program that replaces its containers would need twice the descriptors and memory. A whole `Updates` has no next phase. |
| Wait with the news until the process that let go makes its next call | The mistaken one may make none, and the job would hang where it now fails. |

**Given up.** These two runs were made with one script, on two nodes. In both, rank 1 destroys its `Updates` between phases, and rank 0 begins the next.

| The right run | The mistaken one |
|---|---|
| Rank 1 has dropped its attempt. It tidies up for 3 s, and calls `regroup()`. | Rank 1 thinks that the work is over. It does other things for 3 s, and ends. |

Rank 0 is told `broken_link` before the two differ. The first then finishes in the next generation. `misuse` is never retried, so it would cost that job its commits.
The same holds for many containers at once, which an attempt destroys too.

**Test.** `known_bugs.1368-one_process_drops_its_updates` is expected to fail.
