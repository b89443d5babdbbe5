# Bug 810: all copies of a part lay on one machine

**Found by** an independent check of the operator's tools.

**How it showed.** A machine with three launchers was lost, and the committed state was gone.

**Cause.** Copies, parity and the budget of losses went by launcher.

**Fix.** They go by host name, unless the job has only one.

**Left.** Containers with names of their own on one machine still count as several.

**Test.** `launcher.test_copies_by_machine`.
