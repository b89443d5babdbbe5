# Bug 925: Ctrl-C, an exit or a MemoryError in one Python script ended the job

**Fixed.** An independent check of the clients found it. Inside `exchange`, `stream` or `run_resumable`, the others got `misuse` or `aborted`, and the commits in memory were gone.

It had two causes. A script that gives up an epoch aborts the job only at its next call, so that one that ends is merely lost. But `run_with_recovery` made such a call
itself, to put back the limit on regroups. That call also waited for its turn, so Ctrl-C did not end a wait in `finish()`, and a forked child could not exit.
It now waits for nothing and runs nothing.

And `run_resumable` aborted for every exception. Now `KeyboardInterrupt`, `SystemExit` and `MemoryError` make the process leave, as the script's end would.
So does its next call after an epoch that it gave up for one of them. `abort_for_memory` was not used, since it still aborts in some jobs that would outlast a kill.

A check of that fix found two faults. An `abort()` after the process had left did nothing. And a loop of the script's own, or a phase of `add`, still ended the job at the next call.
Now the session notes the trouble, also where it leaves `run_with_recovery`, and one rule decides at the next call: before an open epoch is given up the process leaves, unless that call is `abort()`.
A trouble that the script catches before any of Relay's code sees it can't be told from giving up.

The tests are in `tests/python/troubles_test.py`.
