# Bug 1203: the later of two processes of one rank can take it

**Found by** an attempt to break the fix of bug 1105. It shows at 43d67413 too.

**How it shows.** Two processes of rank 1, with one name and command, wait for a late rank 0. The job forms with whichever calls first, and ends well with inputs of two samples.

**Cause.** Twins both go on, so that the agent can refuse the start and name them. It does so only if both arrive before the job is complete.

**Not tried.** The later one knows that it has a twin, and could tell the agent so.

**Test.** `known_bugs.1203-later_twin_takes_the_rank`.
