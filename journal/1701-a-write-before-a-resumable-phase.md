# A resumable phase compares its container with the commit

**The problem.** A program restored, added 100 to each element through `local()`, and called `run_resumable`. Its total was 1,344, and after one crash 2,144, with exit code 0.
The survivors had kept their parts with the write in them, and the retry made it again. Only updates that were sent were counted, and a write through a reference leaves no trace.

| Option | Why not, or why |
|---|---|
| Note each call of `local()` | Readers call it too, and a writer may have an older reference. |
| Take a digest in every commit | Two such passes and an empty phase doubled the time of a commit in [bug 1367](bugs/1367-updates-after-the-bodys-commit.md). Programs that never resume would pay too. |
| **Compare with the commit's own shards** | Each process holds them anyway, so a commit costs nothing more. A resumable phase packs its part once more, a shard at a time. |

`reserve()` moves a map's entries and changes nothing else. So where a map's shard differs, the sums of a hash of each entry are compared.

A restore that keeps its commit saves no shards of the new parts. It takes a digest of each instead, which is one more pass after a loss. Neither cost was timed.

A write to another container, or to one that uses `Combining`, stays legal, since a loss takes those back to the commit.

**Inside `make`.** An independent check found the same two mistakes there. A commit gave 3,675 for 6,000 after a kill, and a write through `local()` 6,036 for 6,024. Both calls now throw.
Updates arrive while `make` runs, so no comparison can find a write through a reference that was taken earlier. That is [bug 1702](bugs/1702-a-slice-writes-through-a-reference.md).

**Test.** `state.cases.Bodies`, with no loss, with a loss, and with a write that comes only after a loss.
