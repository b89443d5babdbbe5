# Bug 126: a fresh start kept the values of later phases

**Found by** an outside check against the promises, at commit 32bd2e9.

**How it showed.** With `may_start_afresh`, two nodes were lost after two commits. `phase()` and the containers went
back to 0, but a kept value that was declared outside the attempt did not: the job was done with a total of 75 for 45.

**Cause.** The first values were in the commit of no phases, which is dropped once a later one is done.

**Fix.** Each process keeps that commit's manifest, and a fresh start loads its values. Every restore passes it on, so
replacements have it too. A job that goes on from a directory makes no such commit, so it notes its values before it
loads the directory's. They serve if the commits there are removed while it runs.

**Test.** `state.cases.Restores`.

**Cost.** One more copy of the kept values in each process, and in two of a restore's messages. A value that the program
computes anew in each attempt is also set back by a fresh start, as it is by any other restore.

**Attempt to break it.** A Python fresh start gave the right total. One cost was found: a fresh start is now `misuse` if an array's size follows the job's, which `docs/state.md` already forbids.

**A further attempt to break it.** A job that went on from a directory which was then emptied gave the right total on 2 and 4
processes, also with a spare or a replacement.
