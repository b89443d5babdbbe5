# Bug 1303: leavers hand the state to newcomers that may not fit (open)

**Found by** a review of [bug 1031](1031-drain-to-an-unfit-heir.md)'s fix, and an attempt to break that of [bug 1301](1301-sigterm-trusts-untried-heirs.md).

**Cause.** Only a restore shows whether a newcomer fits. A process in `leave()` can't stay for one, since its program makes no more containers. A host with SIGTERM can't stay for long.

| How it showed | Fix |
|---|---|
| Hosts called `leave()` beside a tried one, and more new hosts than there are copies had another build. | No more new nodes inherit than there are copies, unless some process has declined its share. A hand-over no longer ends a probation. |
| Only newcomers stayed, and one had other containers. All ended with `misuse`, since they find that out as they connect, before any has compared itself with the commit. So it was if one of them had restored, but not yet committed. | Newcomers inherit the labels of the job's conveyors. Misuse first costs the hosts on probation whose last conveyor has a strange label, then those that have never restored, and only then all. |
| To drop three such hosts of four lost the state, with one spare copy. | If their loss could cost a commit, the ruling names nobody, and they hand over and leave. They get one chance, and are dropped at the next misuse. |
| Heirs took 12 s to come to their restore, and SIGTERM's trial ended after 10 s. | The trial goes on while an heir has been away for most of it, and for 4 s more. No hand-over could begin without that heir. Once the notice is 10 s old, a trial that ends in a restore is the last, or slow heirs in turn would outlast Kubernetes' 30 s. |

**Weighed, and not built.** To drop one side blindly is right half of the time. To check containers against the inherited manifest fails because nothing says yet which `Checkpoints` they are for.
To give SIGTERM no limit had lost jobs whose retry does not restore.

**Cost.** A hand-over carries up to 128 labels for each process. Reports and rulings have three more fields.

**What that left.** Newcomers that are left alone still end the job if they differ only in something that has no label, such as the type of a collective. If that comes after their restore, it did so after `relay drain` too, in 2 of 2 runs, and after SIGTERM in 3 of 3.
By reading, misfits can also lose a commit while any host has notice, since they are then dropped without a hand-over.
A sole heir that is unfit ends the job, even if a fit host waits.
That takes `leave()` by all, or SIGTERM and a program that works for 10 s without a restore. Until that restore, a run with a fit heir looks just the same, and there the leavers must go before they are killed.

**Tests.** In `launcher.test_catching_up`, those from `test_also_if_an_unfit_one_comes_after_it` to `test_leave_leaves_no_part_to_unfit_heirs_alone`.

**Narrowed.** A process with another executable or main script [is refused before it applies](../1741-one-build-in-a-job.md), as `launcher.test_other_builds` and `python.test_builds` show.
So is one with [another library or module](../1900-files-of-one-name-are-alike.md). All of the above remains for those that are loaded after the join or from the system's folders, and for `--commands-differ`, so `known_bugs.1303-leave_trusts_unfit_heirs` is still expected to fail.
An independent check also got a total of 4,666 for 4,000, by editing a module before `--restart` replaced a rank. `python.test_builds` now has that case.

**Narrowed again.** A newcomer [looks at the files that the job has loaded since its start](../1950-files-that-are-loaded-late.md).

**Narrowed once more.** [Every commit compares what has been loaded](../2530-every-commit-compares-files.md).
[So it does a library that was closed again](../2860-a-closed-library-is-seen.md), and a module of `LazyLoader` goes by its name, as `python.test_loaded_files` shows. That entry also shows why the system's files can't be compared.
One that was written while the program ran is still missed, as `known_bugs.1303-closed_plugin_is_not_compared` shows.
