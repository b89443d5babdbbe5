# Bug 388: a fault scenario missed a refusal that had been recorded

**Found by** `fault.partition-among-256`, which failed once in a run of all the tests.

**How it showed.** The scenario said that the minority had not been refused, and ended the job. The records show that all 48 had been, the last just as the majority finished an epoch.

**Cause.** The fault is in `relay-chaos`. It reads the records, and then asks who is alive. One process wrote its refusal and ended in between, so the job was steady, and its record was judged as it had been before.

**Fix.** The records are read once more before they are judged. Nothing waits longer, and no expectation has changed.

**Test.** `fault.Trial.SeesTheRefusalOfOneThatEndsJustAfterItsRecordWasRead` has a process write its refusal and end at just that moment. Without the fix it fails with the scenario's words.

In the same run a case of bug 14 was skipped, because its random secret was under 12 characters. Those of that folder are now longer.

**A second reader** checked the records and the change, and found each scenario as strict as before. The cause is inferred, since the reads are not logged. Why that process asked 0.3 s after the others is not known.
