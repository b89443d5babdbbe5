# Bug 810: all copies of a part lay on one machine

**Found by** an independent check of the operator's tools.

**How it showed.** A machine with three launchers was lost, and the committed state was gone.

**Cause.** Copies, parity and the budget of losses went by launcher.

**Fix.** They go by host name, unless the job has only one.

**An attempt to break it** found that on two machines the spare copy lay under the origin's own launcher, so the loss of one launcher on each lost the commit.
A copy that finds no machine of its own now goes to another launcher.

The copies that a restore or a hand-over made up were as blind, which a test then showed. `Heirs` now goes by machines, then launchers, then processes.

**Left.** Containers with names of their own on one machine still count as several.

**Test.** `launcher.test_copies_by_machine`.
