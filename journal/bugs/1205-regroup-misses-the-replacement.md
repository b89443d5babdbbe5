# Bug 1205: a regroup went on without the replacement that it had waited for

**Found by** an independent check of restarts. It also failed `kmer.inputs.OwnFiles` once, on a busy machine.

**How it showed.** Under `--restart`, 6 of 40 regroups on busy cores formed without the replacement, just as that applied.

**Cause.** An agent stopped waiting by its newest report, but took the applicants from the one that it had last sent.

**Fix.** It waits until neither expects one.

**Cost.** At most the interval between two reports.

**Test.** `ARegroup.WaitsUntilTheReportWithItsOwnReplacementIsSent`.
