# What may a retry undo before a plain loop?

This replaces the last paragraph of the design in [2402](2402-the-start-of-a-phase-is-kept.md).

## The problem

A retry runs the code between the calls of a `State` again, on a commit that has its effects already. Undoing little gave wrong answers (bugs 2636 and 2638), and undoing all broke programs that set something anew in each attempt.

## The options

| Option | Verdict |
|---|---|
| Refuse such changes in a calm run | A change under a test of `phase()` or of a value looks the same, and the manual asks for those |
| Undo all | Tried in 2402. It put back a stride that each attempt sets to the job's size |
| After a call that is skipped, give the values that it ended with | It makes `step /= 2` right. But code under a test of a value then runs again, and a `commit()` in it would count twice |
| An epoch at each call that is skipped | Tried in 2402. It turned away replacements that skip their way to the survivors' stage |
| **Record what the first attempt did, and judge once, at the call that made the commit** | Chosen |

## The rule

All that precedes that call is in the commit, so one place is enough. If the call has phases left, it is the first that has, and all come to it. If the commit has ended it, it takes an epoch only in a program that has ever updated or opened a container outside its calls.

Containers go by their digests, so a change that changes nothing counts for nothing. One that changed before the first call is spared in two cases:

- No earlier attempt touched it there, so this is no repeat.
- Its digest in the commit is still the one from that point, and it is written or assigned, not added to. It is then a setting.

The values go back only if they are just those with which the call began. A Python loop may be left by `break`, and the next have the same end. Nothing is undone for an end that is infinite or has been broken out of, or if the values have changed in another way.

The commit's first epoch carries the record, so a calm commit has no further one. It is appended to the manifest, which earlier releases ignore.

## What it costs

The first loop of each attempt finishes the open phase, and takes one more epoch and a pass over the containers. `local()` tests a flag.

## What no rule can tell

A value was 4 at the call, no phase changed it, and a retry in a job of 3 makes it 3. That is `--left`, which must be undone, or `stride = job.size()`, which must stay. Both are right when calm, and Relay sees the same. It keeps the value, and warns.
So it is with a write to a container that no phase changes, before the first call. And before the program's own `commit()`, a repeat looks like the start of the next phase.
