# Bug 192: `progress()` between phases changes the part

**Found by** an outside check against the promises, at commit 3bbd24f.

**How it showed.** After `finish()` a process called `progress()`, and its part changed, though it had made no update. The page said that it is still until the next update.

**Why no fix seemed possible.** `progress()` is the request to apply what has arrived, as its header has always said. Relay can't tell a call
"between phases" from one by a process that has no update to make yet, and that may be waiting for a flag in its part, or be answering a gather. Were the call to do nothing, or only
to set arrivals aside, such programs would hang. The first `try_update` of a phase also returns false until `progress()` has started it.
Nor does a program need the call while it reads results: the others then wait for it, and nothing is lost.

**A try that failed.** From `finish()` to the next update, `progress()` was made to set the updates of arrays and maps aside, and still serve mailboxes and gathers. The case then passed.
But a loop that waits around `progress()` for a value in its part hung for ever, as did `AnUpdateThatArrivesInsideForEachFailsThePhase`. And a process that only receives in a later phase, and calls `progress()` as the page
tells it to, kept all that it was sent, whatever `overflow_bytes` said. Both are documented uses, so it is undone.

**The two runs that look alike.** In both, rank 1 adds to rank 0's element in the next phase, and rank 0 holds a reference to that element from before.

    finish();  for (int i = 0; i < n; ++i) progress();  use(element);   // wants the old value
    finish();  while (element == 0) progress();                         // wants the new one

Up to call n, Relay sees the same calls and the same arrivals in both, and it can't see a read. If it applies the update at some call, the first is wrong for a larger n. If it never does, the second hangs.
Only a new call that begins a phase would part them, and every program of the second kind would hang until it was given that call.

**The fix.** The two runs look alike only because one name had two meanings. Now `serve()` serves an open phase, and between phases only shows life. `begin_and_serve()` begins a phase and serves it.
Had either kept the old name, one of the two programs above would have changed its meaning in silence. So `progress()` no longer compiles, and the error says what to write.
A `try_update`, `try_erase` or `try_ask` begins the phase itself, taken or not, since a loop that retries around `serve()` would otherwise never end.

**Tests.** `cluster.Containers.ServingBetweenPhasesBeginsNone` is the first program, and `AProcessThatMakesNoUpdateCanBeginAndServe` the second. `EachKindOfTryBeginsThePhase` has the loops that retry.
