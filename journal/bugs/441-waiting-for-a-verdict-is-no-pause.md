# Bug 441: with a pause limit, a process that waited for the verdict of its own abort was taken for paused

**Found by** a tester of the core's promises, with real processes.

**How it showed.** A rank called `abort()` and returned to `run_with_recovery()`, while a cut of 16 s held up the verdict. The pause
limit was 10 s. The others were told `aborted`, with that healthy rank in the list, and it was told `excluded`.

**Cause.** `run_with_recovery()` polls `failure()` for the verdict, and that gave the agent no sign of life. `State` and `relay-kmer`
wait in the same way. Nor did such a process count as waiting, so the limit did not strike a paused agent that held up its verdict.

**Fixed.** Between the alarm and the verdict, `Job::failure()` counts as a call to Relay. At any other time it still does not.

**Test.** `launcher.test_endings.HungProcesses` has the case of the paused agent. `cluster.cuts.AwaitedVerdict` has that of the cut.
**Cost.** None was measured: in a healthy job, `failure()` reads two more flags.

**Attempt to break it.** A first fix covered only `run_with_recovery()` and `State`. A tester then had a rank of `relay-kmer` named, so this one took its place.

The attempt on this one found nothing.
