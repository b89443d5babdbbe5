# Bug 6: A manifest was removed before there was a new one

**Found by** the review of commit 149963b that made the first list of bugs.

**How it showed.** A process that had been named lost woke and removed the survivors' manifest. A full disk at the
manifest left no result at all.

**Cause.** Parts had the same names in every run, so the older manifest had to go before they were replaced.

**Fix.** Each attempt draws an id for its parts' names. No manifest is ever removed, and the newer one is on
the disk before any part is published. Once the last epoch is done, the parts that the replaced manifest listed are
removed, unless they look like reads. They would pile up otherwise.

**Test.** `kmer.faults.Publishing`, `kmer.output.Parts`.

**Cost.** Parts have other names, and the disk needs room for two results until the end. A host that takes no part in the new run keeps what it had.

On separate disks, an older run's manifest and its parts can stay on a host that is no longer rank 0's. That result
stays whole: parts are removed only by the run that has replaced the one manifest that lists them. When ranks move
between disks, some older parts that no manifest lists are left behind too.

**Attempt to break it.** Rank 0 or 2 was killed, or stopped and woken early or late, at each sync, rename and removal,
over an older result. In all 30 cases the manifest gave the new, whole answer. But on separate disks, a host that had
rank 0 in an older run kept that manifest. A second fix removed it after the last epoch, and was undone (below).
A link to a pipe in place of the manifest hung the run, and
is now replaced (`kmer.output.Parts`).

**A further attempt to break it.** 30 kills and pauses at each sync, rename and removal left the new, whole result. But
a process that was paused just before it removed a stale manifest woke and removed a later run's. No check can be made
one step with the removal, and a stale result does less harm than a lost one, so the removal was undone.
`kmer.output.SeparateDisks` checks that the older result stays whole. Parts can pile up when rank 0 changes host;
removing them would need another collective.
