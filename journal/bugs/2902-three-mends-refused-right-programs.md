# Bug 2902: three mends turned right programs away

**Found by** a model that tested the last mends of `State`. Each program had passed at 711d4c15, and none gave a wrong answer.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Rank 0 had a call of `run_with_recovery` of its own. A worker's replacement was dropped, although it was on the workers' line | The catch-up demanded the largest of [the others' places](../2701-a-newcomers-place.md) | Any of them will do | `python.test_recovery` |
| With 1,100 `Checkpoints`, rank 0 ran out of descriptors | Each kept [the lock on its claim](2634-aborted-program-takes-the-directory.md) | Only the latest 16 do, and the first of the launcher's directory | The same |
| The second of two replacements was dropped for a kernel that the job had compiled | To a newcomer, what the job has made is older than itself, and so [a part of the build](../2860-a-closed-library-is-seen.md) | A newcomer notes no library that it closes after the join | `python.test_loaded_files` |

**Cost.** A plugin that only a newcomer opens and closes is not compared, as at 711d4c15. One that the job has used is, by its file.
