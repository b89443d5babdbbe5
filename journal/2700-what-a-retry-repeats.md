# What may a retry undo before a plain loop?

Little more than [2402](2402-the-start-of-a-phase-is-kept.md) has it. A wider rule was built, and taken out again.

## The problem

A retry runs the code between the calls of a `State` again, on a commit that has its effects already. Undoing little gives wrong answers (bugs 2636 and 2638), and undoing all breaks programs that set something anew in each attempt.

## The options

| Option | Verdict |
|---|---|
| Refuse such changes in a calm run | A change under a test of `phase()` or of a value looks the same, and the manual asks for those |
| Undo all | Tried in 2402. It put back a stride that each attempt sets to the job's size |
| After a call that is skipped, give the values that it ended with | It makes `step /= 2` right. But code under a test of a value then runs again, and a `commit()` in it would count twice |
| Record what the first attempt did, and judge at the call that made the commit | Built in 64bb6068. See below |
| **Spare each container that changed before the first call, and undo the others as before** | Chosen. One such change had turned the undo off for all |

## The rule that failed

A commit recorded which containers had been updated or opened before the first loop, with their digests, and the values at the call. A retry undid a change unless no earlier attempt had made one there, or it was a write to a container that no phase changes. It covered Python, and loops that the commit had ended.
It mended the cases of both bugs. Within a quarter of an hour, a model that tested it had found three right programs that it made wrong:

- One read a container after the restore, and added to it only in retries. A read through `local()` can't be told from a write that changes nothing, as `fill(0)` in a first attempt.
- One wrote the job's size into a container, and had a loss between commits of its own. The recorded digest was then stale, and the setting passed for a phase's work.
- One broke out of a Python loop, and had a guarded step before the next, with the same end. A job that resumed took the second loop for the first.

A read also cost a replacement its place, and three forms of the bugs were still wrong. Each had a patch, but each patch was another guess, and a right program that is made wrong is worse than the bugs.

## What no rule can tell

A value was 4 at the call, no phase changed it, and a retry in a job of 3 makes it 3. That is `--left`, which must be undone, or `stride = job.size()`, which must stay. Both are right when calm, and Relay sees the same.
So it is with a write to a container. Only a call by which the program says which it means could end this.
