# Bug 451: With a pause limit, a process whose updates filled no buffer was named lost

**Found by** a tester of the core.

**How it showed.** After one crash in `run_resumable`, the healthy ranks that replayed slices were expelled. With 200,000 updates
a second, 3 of 16 were expelled without any fault.

**Cause.** An update advances only when its link is full, and one that is skipped or combined is not even sent.

**Fix.** With a pause limit, each update of the program's raises the flag of [bug 450](450-handlers-taken-for-a-pause.md),
whether it is sent, combined or skipped. A `try_update` that is refused does not, nor does an update that is dropped after a failure.
The test for the limit is part of the one that a send already made.

**Test.** `launcher.test_slow_updates`.

**Cost.** One process that updates itself, on a shared machine, best of 36 runs, in ns an update:

| | Before | No limit | With a limit |
|---|---|---|---|
| Array | 2.07 | 2.03 | 2.65 |
| Mailbox | 1.74 | 1.79 | 2.15 |
| Hot keys | 1.58 | 1.68 | 1.72 |

A process that makes updates for ever is not named: see [bug 452](452-slow-updater-passes-the-limit.md).
And while one makes updates, another that computes for longer than the limit is named, even if no buffer is full yet.

**Attempt to break it.** Updates that were dropped after a failure counted too, so a process that ignored one held up the regroup for ever. That is mended, with a test. Bug 452 is not.
The fix stays, since to name healthy processes with no fault was worse. One case of the new test failed on a single core, from a wrong assumption; it now updates its own rank, as its tester proposed.

A second reader found that case as strict as before, and the hang mended for four kinds of update.
