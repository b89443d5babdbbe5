# Bug 1090: `--restart` did not replace a starved process

**Found by** an independent review of what the journal had left open.

**How it showed.** A process that was refused memory was lost "as if killed", but the job stayed smaller for good.

**Cause.** It is told `excluded` and exits with a code, and the launcher replaced only those that died of a signal.

**Fix.** The process notes in its `Conduct` that it has met a lack. It is replaced if it had seen progress. Otherwise a limit that is
always too low would cost ten regroups for each rank, and could use up the job's.

**Cost.** None.

**Test.** `test_a_starved_process_is_replaced` in `launcher.test_shortage`.

**Attempt to break it.** The first fix made the note when the ruling came. A process without descriptors gets an exception as it regroups or makes a
conveyor, and has ended by then. The note is now made at once (`test_so_is_one_that_gets_an_exception`).
