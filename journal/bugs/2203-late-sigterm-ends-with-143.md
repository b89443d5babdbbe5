# Bug 2203: a SIGTERM near the job's end could still end the launcher with 143

**Found by** the outside check, in 2 of 59 runs of the example assembler. The launcher said that it had notice, and gave no reason for its code.

**Cause.** A held SIGTERM is passed on when the program no longer has state. A program that has come to its end got time to exit first, but only if its host had waited for a commit.
It has not if the notice comes after the last commit, or after another host has finished. Nor did it get that time if any process of its host had ever crashed, however long before.
The logs of those two runs are gone, so that is by reading. The first of the tests gives the same log.

**Fix.** The program gets `--exit-timeout` whenever it ends before it could hand over. Only a crash in the present generation counts against that.

**Cost.** A program that destroys its `Checkpoints` just after the notice, and works on, gets the signal up to `--exit-timeout` later.

**Tests.** The three of `AfterTheLastCommit` in `launcher.test_notice`. Each failed before.
