# Bug 891: a regroup with no work after it made up for a crash

**Found by** an independent review of the faults that the journal had left open.

**How it showed.** A rank was killed in the second of three phases. The others regrouped and left, and `relay run` exited with 0.

**Cause.** The launcher forgave a failure once any of its processes had been in a later generation.

**Fix.** Each process notes the last generation in which it got an epoch or a phase of `run_with_recovery` done. The epochs of a
hand-over count only for a leaver, and only if others go on. A launcher demands such a generation after each of its own failures,
and after each loss that its processes regrouped from, so the hosts without the crash fail too.

**What is left.** A program whose ranks all exit with 0 between epochs, makes the same calls as
one that has finished.

**Cost.** A program that regroups after a loss and then ends without an epoch has the exit code 1.

**Test.** `launcher.test_after_a_loss`.

**Attempt to break it.** The first fix also counted the regroup inside `leave()`, so a finished job failed if one rank ended before the
others left. Only the regroup of a process that means to go on counts now.
