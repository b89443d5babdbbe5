# Bug 56: an extra container in one process hung the job

**How it showed.** If all made and destroyed a container, and then one process made another, the job hung where `misuse` is promised.

**Cause.** A process gave notice before it waited in a constructor, but only once between two phases, since nobody reads the tree's links
then and they hold few messages. The temporary container had used up that notice.

**Fix.** The notice goes the other way. Each process gives one as it begins a phase, and one that has waited for 0.2 s in a constructor
looks for its neighbours'. If it has got further than they did, it fails the job.

**Test.** `cluster.DifferingContainers.InNumberAfterOthersHaveComeAndGone`.

**Cost.** One message each way on each edge of the tree, in every phase. The misuse is found 0.2 s later.

**Still open.** If only some processes make their *first* container, or an extra plain conveyor, they wait. No link joins them to the others' phase, and
one that has not yet made its container looks just like one that never will. `OpenHangs` in `python.test_counters` shows this, as an expected failure.

**Attempt to break it.** An extra container at the root or elsewhere, in 8 processes on 1 or 4 nodes, was `misuse`, and no false `misuse` was seen. But the job still
hangs if the others run a plain epoch before their phase, since only a phase gives notice. That is open, and `known_bugs.56-extra_container_before_an_epoch` shows it. Plain epochs would
have to give notice too, with a count of the conveyors made. Such a count can't be compared as it stands: a process may rightly begin an epoch and then make the conveyor for which
its neighbour already waits. This was not tried.
