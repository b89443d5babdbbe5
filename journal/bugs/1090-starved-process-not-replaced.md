# Bug 1090: `--restart` did not replace a starved process

**Found by** an independent review of what the journal had left open.

**How it showed.** A process that was refused memory was lost "as if killed", but the job stayed smaller for good.

**Cause.** It is told `excluded` and exits with a code, and the launcher replaced only those that died of a signal.

**Fix.** The process notes in its `Conduct` that it was named for a lack. It is replaced if it had seen progress. Otherwise a limit that is
always too low would cost ten regroups for each rank, and could use up the job's.

**Cost.** None.

**Test.** `test_a_starved_process_is_replaced` in `launcher.test_shortage`.
