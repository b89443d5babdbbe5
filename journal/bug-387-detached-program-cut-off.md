# Bug 387: a detached program that had left the job was killed in silence

**Found by** a tester who attacked the try at bug 382. It is older than that.

**How it showed.** A driver started the program in a session of its own, and exited with 0. The program left the job, and had 4 s of work before it wrote its result. The launcher exited with 0 after 2.5 s, and took it along.

**Cause.** The launcher awaited a program that outlived its wrapper only while that was in the job.

**Fix.** Before it exits with 0, it also waits for one that has left, if that would die with it. It says so.

**Test.** `launcher.test_endings`: `Detached`.

**Cost.** The wait has no limit, as for a program without a wrapper. One that has overwritten its environment is not recognised.
