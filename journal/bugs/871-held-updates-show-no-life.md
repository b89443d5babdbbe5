# Bug 871: a pause limit named processes that were making updates

**Found by** an independent check of the sizes at which Relay changes its ways.

**How it showed.** Under a limit of 10 s, a process was named whose threads updated through handles ten times a second. So was one that added a key a second on 64 nodes.
[Bug 452](452-slow-updater-passes-the-limit.md) had a third form: a long loop that ran to its end after another process was lost.

**Cause.** Only an update that reached a conveyor or a combiner was a sign of life. One that waited in a handle or a bin was none, nor was one that was dropped after a failure.

**Fix.** Every update and every `progress()` of the program's counts, until `finish()` has returned `failed`. A program that ignores that is still named.

**Cost.** A loop without end that never looks at `failure()` now holds up the regroup under a limit too, as it does without one. No call tells it from a long loop, and to name a healthy process can lose a commit.

**Test.** `launcher.test_slow_updates`.
