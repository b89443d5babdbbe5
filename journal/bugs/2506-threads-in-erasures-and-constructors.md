# Bug 2506: threads that overlapped in an erasure or a constructor went unnoticed

**Found by** reading the manual's limits.

**How it showed.** While one thread was in a handler, another could erase from a part, clear it, or make a container of another `Updates`. Nothing was refused.

**Cause.** Those calls did not enter the job's thread guard.

**Fix.** During a phase, `WalkGuard::Change` enters it. So do the constructors of conveyors, containers and combiners. A second thread gets `MisuseError`, and the job fails as `misuse`.

**What can't be mended.** A write through a pointer or a span of `local()`, and a read of the view that `pull_batch` returned, run no code of Relay's. Nor does Relay learn when the program has stopped using one, so it can't tell an overlap from a hand-over under a lock.
Between phases a part is the program's own data, like any other container of C++.

**Test.** `Accessors.AnErasureOrAConstructorBesideAnotherThreadsCallIsRefused`. **Cost:** erasing an absent key from a tiny table takes 5.5 ns for 2.9.
