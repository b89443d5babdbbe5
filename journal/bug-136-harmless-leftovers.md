# Bug 136: some harmless leftovers fail a finished job (open)

The fixes of bugs 12 and 21 brought this in. They stay, since the old bugs lost output with exit code 0.

**How it shows.** `relay run` exits with 1, and names a process, although all output is whole:

- after 30 s, if `tee` or another filter waits on a pipe that a daemon or a late monitor keeps open, or if a FIFO's reader is never used;
- after 2 s, for a monitor that writes a file and was started after the join, beside `setsid PROGRAM`, or beside a FIFO that all ranks share, and for a daemon of a command that never joins.

**Cause.** From outside, these look like a filter that still holds output, or a program that has yet to join.

**No fix has been tried.** A `tee` or `cat` that sleeps on an empty pipe holds nothing, and could be overlooked.

**Test.** `known_bugs.136-idle_tee_fails_the_job`, which is expected to fail.
