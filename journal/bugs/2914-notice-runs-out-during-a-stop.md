# Bug 2914: a notice that runs out while a phase is stopping loses its slices

**Found by** [a run on 256 machines](../2900-the-limits-on-real-machines.md), at default settings.

**How it shows.** Every fifth host got SIGTERM. The slices stopped after 11 s, and the notice's 15 s ran out during that stop. It took two regroups, and a round that was 84% done was made again.
Three processes show the same with slices of 2 s and a notice of 1 s: two regroups, and no slice is kept. With a notice of 8 s it is one regroup, and all are kept.

**Cause,** by reading. `Drain::awaits_commit` ends the wait on time unless the commit has begun, even if all processes are stopping for it. The hand-over then waits for their slices all the same.

**Not mended.** The wait is what a host can spare before it is killed, so it can't simply go on. Left to try: let a stop that is under way end in its commit, or stop earlier by what the last stop took.

**Case.** `tests/known_bugs/launcher/notice_runs_out_during_a_stop.sh`.
