# Bug 6: A manifest was removed before there was a new one

**How it showed.** A process that had been named lost woke and removed the survivors' manifest. A full disk at the
manifest left no result at all.

**Cause.** Parts had the same names in every run, so the older manifest had to go before they were replaced.

**Fix.** Each attempt draws an id for its parts' names. No manifest is removed before there is a newer one, which is on
the disk before any part is published. Once the last epoch is done, the parts that the replaced manifest listed are
removed, unless they look like reads. They would pile up otherwise.

**Test.** `kmer.faults.Publishing`, `kmer.output.Parts`.

**Cost.** Parts have other names, and the disk needs room for two results until the end. The first process of each node
reads the older manifest. A host that takes no part in the new run keeps what it had.

When rank 0 moves between disks, some older parts that no manifest lists are left behind.

**Attempt to break it.** Rank 0 or 2 was killed, or stopped and woken early or late, at each sync, rename and removal,
over an older result. In all 30 cases the manifest gave the new, whole answer. But on separate disks, a host that had
rank 0 in an older run kept that manifest. It now removes it after the last epoch, if it can't see the lead's new part
and the manifest is as it was (`kmer.output.SeparateDisks`). A link to a pipe in place of the manifest hung the run, and
is now replaced (`kmer.output.Parts`).
