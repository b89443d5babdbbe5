# Bug 192: `progress()` between phases changed the part

**How it showed.** After `finish()` a process called `progress()`, and its part changed, though it had made no update. Promise U4 says that it is still until the next update.

**Cause.** `progress()` began the next phase, and applied what others had sent in it.

**Fixed.** From `finish()` until the program's next update, `progress()` applies nothing to arrays and hash maps. It [sets their arrivals aside](bug-169-polling-target-takes-all.md), so the senders go on.
It still runs mailboxes' handlers and answers gathers. A `send`, an `ask` and a refused `try_update` count as updates; what a handler sends does not. Before the first `finish()` nothing has changed.

This was once held to be impossible, since Relay can't tell a process that reads its results from one that waits for a flag in its part. That is so, but the second waits for what U4 says will not happen.

**Tests.** `cluster.Containers.ProgressLeavesAPartStillUntilTheNextUpdate`, `AnUpdateThatIsCombinedEndsTheStillnessToo`, and `test_progress_changes_no_counter_until_the_next_add` in `python.test_counters`.

**Cost.** A loop that waits for such a flag used to end, and now needs an update before it. Without one it waits for ever, and says why after 30 s. That is the lesser evil: the old behaviour gave wrong answers in silence.
A process that only calls `progress()` in a later phase keeps all that it is sent, mostly in a scratch file, whatever `overflow_bytes` says. Without a disk its senders crawl after 8 MiB, as in bug 169.
