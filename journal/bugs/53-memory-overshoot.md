# Bug 53: `--max-memory 300M` reached 520 MiB

**Found by** the review of commit 149963b that made the first list of bugs.

**How it showed.** A commit of the counters went far past the limit.

**Cause.** Nothing checked during commits, sorts or the formatting of output.

**Fix.** Sorts and long loops attend. During a call of a `State`, a thread makes the check every 5 ms. When it fails,
the thread lowers `RLIMIT_DATA`, so the next large allocation is refused and the call ends. The same run now stopped at
329 MiB.

One allocation that was filled at once, as when a table doubles, still passed the limit by 14%. So the linker now sends
`operator new` and Relay's mapping of huge pages through `system/memory_gate.cpp`, which refuses a large allocation that
would not fit beside what is resident. One from `new` counts half, since a vector that grows fills no more at once.
`RLIMIT_DATA` would count pages that are never touched, and so refuse runs that fit.

In sweeps of `count`, `--updates`, `--resume` and `unitigs`, the worst run stopped at 387 MiB under a limit of 383,
and all that fitted were done. What is filled bit by bit is still seen only by the check every 20 ms.

The library catches such a refusal first if the allocation was its own, and blamed the system. It now passes on the `what()` of a
class derived from `std::bad_alloc`, so the message names `--max-memory`.

**Test.** `kmer.errors.Exhaustion`.

**Cost.** A thread during those calls, and a counter in each comparison of a sort. With `--max-memory`, a look at `/proc`
for each large allocation, and a run may be refused within the unused part of one, such as a slab of 8 MiB.

**What is filled bit by bit** passed the limit until the next check, by about 1%. Pages become resident without any call that could refuse them.
So the check now [stops a sixteenth short of the limit](../210-more-passes.md), which refuses runs that would only just have fitted.
The test is `test_memory_that_fills_bit_by_bit_stays_within_the_limit` in `tests/kmer/reuse_test.py`.

**A try that failed.** No check can be exact, since a run that will touch one more page and one that will not look the same at the last check. Only
a handler of page faults could be, through `userfaultfd`. One was built in a small program of its own, and run without privileges on Linux 7.3:

- The full form was refused. The form that is allowed serves no fault of the kernel's, so a `read()` into a fresh page failed with `EFAULT`. Any call that fills a new buffer would fail so.
- A mapping of a file could not be registered, though its pages count as resident.
- Touching 256 MiB, a page at a time, took 5.3 to 8.3 s, against 0.13 to 0.15 s, on a virtual machine in use by others.

So it would be neither exact nor safe, and it was not put into `relay-kmer`.

**Attempt to break it.** Ten limits from 100M to 520M, in counts, commits and unitigs, each gave one message, at most
12% over the limit.

**A further attempt to break it.** In twelve kinds of run, also with losses and a checkpoint, the least limit that passes was within
about 5 MiB of the old one or of the peak. From 25M up, no run passed its limit by more than 2 MiB. It links and holds with GCC's
LTO, and links with Clang's ASan. With `--updates` the message no longer named `--max-memory`, which is mended.
