# Bug 6: A manifest was removed before there was a new one

**How it showed.** A process that had been named lost woke and removed the survivors' manifest. A full disk at the
manifest left no result at all.

**Cause.** Parts had the same names in every run, so the older manifest had to go before they were replaced.

**Fix.** Each attempt draws an id for its parts' names. No manifest is removed, and the new one is on the disk before
any part is published. Once the last epoch is done, the parts that the replaced manifest listed are removed, unless they
look like reads. They would pile up otherwise.

**Test.** `kmer.faults.Publishing`, `kmer.output.Parts`.

**Cost.** Parts have other names, and the disk needs room for two results until the end. If rank 0 is on another disk
than in the older run, the older result stays there, whole.
