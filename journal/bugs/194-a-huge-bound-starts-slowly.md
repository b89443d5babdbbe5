# Bug 194: a job with `RELAY_MEMORY_BYTES=64G` seemed to hang (no bug)

**Found by** someone who was not recorded.

**How it showed.** A job of four had neither run nor failed after 20 s.

**Cause.** The option could be met, and was being met. Rings grow with the bound, up to 1 GiB, so four processes on one node allocate 16 GiB as they make a conveyor.
On four busy cores the histogram example took 0.5 s with 1G, 1.3 s with 4G, 2.3 s with 8G, and 24 s with 64G, nearly all in the kernel. Each ended with the right answer.
Under a `ulimit -f` that is too low it fails at once, and says to lower the bound. A host without the memory was not tried.

**Fix.** None in the code. [Tuning](../../docs/tuning.md#memory-and-hops) mentions the wait.
