# Bug 123: a test's forged reset sometimes broke nothing

**Found by** the test `fabric.reset-connection`, which failed now and then.

**How it showed.** `fabric.reset-connection` waited 120 s for a failure that never came, in about one run of eight.

**Cause.** The test was wrong. It forged one reset. If an acknowledgement had overtaken that, the kernel answered with a
challenge, and the connection lived. `fault.reset-connection` shares the code.

**Fix.** The scenario now forges a reset each second until a host's `EstabResets` has risen. At most one waits for a packet at a
time. Its assertions, limits and workload are as they were. The random runs, which expect no failure of a reset, are untouched.

**Shown by** those two tests. Over UCX on a busy machine, 15 of 20 runs passed before, and 40 of 40 after.

**Checked by someone else, and approved.** The old test demanded a failure after a reset that a kernel rightly ignores (by
reading; its failure was not reproduced). The new one is as strict: it repeats only until a kernel has counted a reset, not until
Relay reacts, so a Relay that ignored a real one still fails. It passed 14 of 14 runs over UCX and 7 of 7 over TCP on a loaded
machine. `EstabResets` counts any connection, so a stray reset beside an ignored forgery could end the loop early. That was never
seen.
