# Bug 897: idle strangers stopped `--restart`

**Found by** an independent check of the guards against strangers and bad input.

**How it showed.** Under `ulimit -n 200`, silent calls held 136 descriptors of node rank 0's launcher. It could not start a
replacement, and never tried again.

**Cause.** Each listener gave strangers a quarter of the limit, and that launcher has three or four. One failed start made it
forget the rank.

**Fix.** A process's listeners share half of the limit equally. A start that fails counts as a restart, and is tried again after 2
s, then 4 s, and so on.

**Cost.** A launcher with a low limit takes a rush of real calls in smaller groups.

**Test.** `ReceptionTest.CrowdsAtAllOfAProcessesListenersHoldOnlyHalfOfItsDescriptors`, `launcher.test_failed_restart`.
