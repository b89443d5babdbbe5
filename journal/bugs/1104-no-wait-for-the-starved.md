# Bug 1104: a regroup did not always wait for the replacement of a starved process

**Found by** an independent review of changed tests. `test_a_starved_process_is_replaced` had stalled now and then. That was taken for a race
in the test, which was changed so that it no longer saw the bug.

**How it showed.** With `--restart --replacement-wait 10000`, the next generation formed without the replacement in 5 of 20 runs.

**Cause.** A lost process that has yet to exit counts as expelled, and no replacement is awaited for those. A starved one is named before it exits.
Without the flag, its launcher also expected a replacement only once it had reaped it.

**Fix.** The starved are awaited, and their launcher says so from the moment that they starve.

**Cost.** Under `--restart`, a starved process that lingers holds up the regroup until the wait for replacements is over.

**Test.** `launcher.test_shortage` has its first form back, with and without the flag.
