# Bug 451: With a pause limit, a process whose updates filled no buffer was named lost

**Found by** a tester of the core.

**How it showed.** After one crash in `run_resumable`, the healthy ranks that replayed slices were expelled. With 200,000 updates
a second, 3 of 16 were expelled without any fault.

**Cause.** An update advances only when its link is full, and one that is skipped or combined is not even sent.

**Fix.** With a pause limit, each update of the program's raises the flag of [bug 450](bug-450-handlers-taken-for-a-pause.md),
whether it is sent, combined, skipped, or dropped after a failure. A `try_update` that is refused does not.
The test for the limit is part of the one that a send already made.

**Test.** `launcher.test_slow_updates`.

**Cost.** One process that updates itself, on a shared machine, best of 36 runs, in ns an update:

| | Before | No limit | With a limit |
|---|---|---|---|
| Array | 2.07 | 2.03 | 2.65 |
| Mailbox | 1.74 | 1.79 | 2.15 |
| Hot keys | 1.58 | 1.68 | 1.72 |

An update now counts as `advance` does. So a process that makes updates for ever without looking at `failure()` is not named.
And while one makes updates, another that computes for longer than the limit is named, even if no buffer is full yet.
