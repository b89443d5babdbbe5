# A job goes on from another job's commit only when it is told to

**The problem.** A second job on another input printed 3 in place of 300 ([bug 1030](bugs/1030-one-name-for-other-work.md)), and an emptied directory passed for
the latest ([bug 261](bugs/261-old-directory.md)). [Entry 1030](1030-a-name-for-each-store.md) lists the runs that look alike. They did so only because going on was the default.

**The rule.** A restore that finds another job's commit in its folder is refused, unless the job was told to resume. A commit is the job's own if the job has
heard its writer's claim. After a regroup, the bits of the run in that claim count too, for newcomers. A job without a launcher has no such bits and no newcomers, so it needs no key of its own.

The check is made twice. The first comes before the claim is replaced, so a job that is started by mistake does not abort the one that is running. But the running job may publish
its first commit between that look and the new claim. So the commit that the restore has chosen is checked again.

| Question | Answer | Not chosen |
|---|---|---|
| What does `--resume=N` count? | The phases of all names in the directory, once in a job | Those of each `Checkpoints`: later stages have none yet. At each stage: a program may remove what it is done with. |
| Half of the first phase is saved. | It will do for 1. | `--resume=0`: `RELAY_RESUME=0` reads as "off", so it is an error. |
| `--resume` and no directory? | Misuse | To start afresh in silence, which is what the flag is there to prevent |

A process may also keep a `Checkpoints` from one job to the next, with the commit in memory. We took that for being told, and a loop over samples printed 3 for 300. It now needs the option too.

## Names

A job with several `Checkpoints` names them all, and uses each name and folder once. `FolderUsers`, which guessed whether a `Checkpoints` was a retry's copy of another, is gone,
and so is the mark `commit-in-doubt`.

The rule is judged in the restore, since a `Checkpoints` belongs to no job until then. In the constructor it would refuse a process that joins one job after another with one
`Checkpoints` each. Those that exist and have never been restored count too, so a program that makes all at the start is refused before any work.

**Cost.** A program that makes its `Checkpoints` inside the retried function is refused only at its first retry. To refuse every one that is made there would also refuse those that are made late and kept.

## Old directories

A program that must now name its `Checkpoints` has commits in the directory itself, and in `checkpoints-2`. The option `subfolder` says which is whose. To assign them by the order
of making would be the guess that [bug 808](bugs/808-folders-shift-in-a-new-job.md) was. Without the option, `--resume` finds no phases, and its error names it.
At first such a folder took any name, and an independent check gave one sample the total of another. So a commit there now records its name.

Formats 1 and 2 have no names of fields, so two like fields could change places unseen. A commit of theirs with a struct needs `trusts_old_structs`. It is off because
only the program's author knows. Such a program has to be edited anyway, for `RELAY_FIELDS`. Commits without a struct open as they are.

## Values

`State{checkpoints, updates, reads, errors}` was edited to `errors, reads`, and the next job printed them exchanged. Two values of one type now need names, which follow the
operations at the manifest's end, so the format is still 4. A name that differs from the commit's is refused. A container's label may change, but a value that is renamed
and moved in one edit would then pass. The compiler finds like types, and the restore finds those that only a commit takes for one, such as `long` and `long long`.
