# Bug 2603: a notice fails a collective that follows `run_with_recovery`

**Found by** a model that tested Relay as an operator.

**How it shows.** A SIGTERM or a drain after `run_with_recovery` has returned fails the program's next collective, and so the job.
The call fails everywhere with "has notice, and hands over before it leaves". Nobody regroups, and the commits in memory are gone.

**Not mended.** The cause comes from reading, and no fix has been tried.
`Drain::pursue_own_notice` raises the alarm although no process is in `run_with_recovery`. It should hold the alarm until that is entered again.

**Case.** `tests/known_bugs/launcher/notice_fails_the_last_collective.sh`.
