# Bug 2551: one process's trouble in `for_each_read` aborted the job

**Found by** a model that tested the clients. The journal [had noted](../2080-slices-of-reads.md) the first form.

**How it showed.** A newcomer had a copy that differs in the middle, or lacked CRAM's reference. Or a process was refused a descriptor, or memory inside htslib, which was blamed on the file. Under a pause limit, one long record had its reader dropped, and so did the sort in `Paths`.

**Cause.** Each became a plain `Error`, which a resumable phase takes for the program's. The reader showed no sign of life.

**Fix.** A newcomer throws `os::LacksInput`, and a lack of descriptors is `os::Exhausted`. Both cost only that process. `errno` tells htslib's lack of memory from damage. The reader raises the work flag.

**Test.** `assembly.libraries.Slices` for the copy, and `FewDescriptors` beside it, which the sanitizers can't run. The other three were checked only by their finder's scripts.
