# Bug 123: a test's forged reset sometimes broke nothing

**How it showed.** `fabric.reset-connection` waited 120 s for a failure that never came, in about one run of eight.

**Cause.** The test was wrong. It forged one reset. If an acknowledgement had overtaken that, the kernel answered with a
challenge, and the connection lived. `fault.reset-connection` shares the code.

**Fix.** The scenario now forges a reset each second until a host's `EstabResets` has risen. At most one waits for a packet at a
time. Its assertions, limits and workload are as they were. The random runs, which expect no failure of a reset, are untouched.

**Shown by** those two tests. Over UCX on a busy machine, 15 of 20 runs passed before, and 40 of 40 after.
