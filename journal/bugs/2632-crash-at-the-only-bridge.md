# Bug 2632: a crash at the only bridge parts the other hosts

**Found by** a model that tested the mends under network faults.

**How it shows.** If all processes of the only bridge between other hosts die, its healthy launcher leaves too. That parts the others, and can lose the commits in memory.
Among five hosts, one SIGKILL ended the job with "the committed state is gone".

**Not mended.** The cause comes from reading, and no fix has been tried.
A host with no process left drops out of the roster, and so is no third. Its agent should stay for a generation, in which those that it would strand hand over.

**Case.** `tests/known_bugs/hosts/crash_at_the_only_bridge.sh`.
