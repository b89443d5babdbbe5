# Bug 387: a detached program that had left the job was killed in silence

**Found by** a tester who attacked the try at bug 382. It is older than that.

**How it showed.** A driver started the program in a session of its own, and exited with 0. The program left the job, and had 4 s of work before it wrote its result. The launcher exited with 0 after 2.5 s, and took it along.

**Cause.** The launcher awaited a program that outlived its wrapper only while that was in the job.

**Fix.** Before it exits with 0, it also waits for one that has left, if anything of that rank still holds its lifeline, as a program that would die with the launcher does. It says so.

**Test.** `launcher.test_endings`: `Detached`.

**Cost.** The wait has no limit, as for a program without a wrapper. One that has overwritten its environment is not recognised.

**Attempt to break it.** About 25 kinds of job ended as before. A program that stays on as a server after leaving is now also awaited if only a monitor holds the lifeline, where the launcher used to exit. The page says that it waits, so that stays.
The result is still lost if the launcher can't read the program's environment: with a binary that is not readable, after `pthread_exit` in `main`, or without a `/proc` of its own. That is in the README's row for bug 12, and has no case of its own.
