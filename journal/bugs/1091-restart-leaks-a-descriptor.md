# Bug 1091: each restart leaked a descriptor in the launcher

**Found by** an independent check of the fix of bug 804, as a lead.

**How it showed.** The launcher had one more open descriptor after each restart, so a long job would have run it out of them.

**Cause.** The agent keeps each ended process's ledger, for the exit code, and kept its descriptor with it. It also kept both ends of a
lifeline that a process had made for itself.

**Fix.** The ledger stays mapped, and its descriptor is closed. The lifelines of the ended are closed at the next start.

**Cost.** None. A page or two stay mapped for each restart.

**Test.** `test_the_launcher_keeps_no_descriptor_of_the_replaced` in `launcher.test_shortage`.
