# Bug 56: an extra container in one process hung the job

**Found by** the review of commit 149963b that made the first list of bugs.

**How it showed.** If all made and destroyed a container, and then one process made another, the job hung where `misuse` is promised.

**Cause.** A process gave notice before it waited in a constructor, but only once between two phases, since nobody reads the tree's links
then and they hold few messages. The temporary container had used up that notice.

**Fix.** The notice goes the other way. Each process gives one as it begins a phase, and one that has waited for 0.2 s in a constructor
looks for its neighbours'. If it has got further than they did, it fails the job.

**Test.** `cluster.DifferingContainers.InNumberAfterOthersHaveComeAndGone`.

**Cost.** One message each way on each edge of the tree, in every phase. The misuse is found 0.2 s later.

**Attempt to break it.** An extra container at the root or elsewhere, in 8 processes on 1 or 4 nodes, was `misuse`, and no false `misuse` was seen. But the job still
hung for a *first* container, for an extra plain conveyor, and if the others ran a plain epoch before their phase. Counts of conveyors can't be compared as they stand: a process may
rightly begin an epoch and then make the conveyor for which its neighbour already waits.

**Second fix.** The deadlock itself is found (`job/deadlock_watch.hpp`). A process in which nothing moves posts what it waits for. If rank 0 has for a second, its control thread asks
all the others. The job fails as `misuse` only if all answer that they stood still over the same 3 s, each inside a call that waits, each needs something that another is not doing,
and nothing on the network could wake any. Silence counts for nothing.

**Tests.** `cluster.Standstill.*`, `FindDeadlock.*`, and the tests of `misuse` in `BesideAConveyor` of `python.test_counters`.

**Cost.** Two new messages between processes. While rank 0 stands still it calls one process a second, or all once in 3 s if all stand still, and a paused one once.

**Attempt to break it.** Pauses, a slow link and cuts of ordinary loops gave no false `misuse`. At first, though, loops of the program's own counted once they had stood still for the job's timeout.
So two short cuts in a row gave one ([bug 168](168-cuts-give-false-misuse.md)), and so did loops that wait for a clock, a blocked thread or an asyncio task
([bug 170](170-own-loops-give-false-misuse.md)). They no longer count. Real MPI was not tried.

**Given up for the rest.** A process that is outside Relay, in a loop of its own around `advance`, or a script with another thread or a signal handler, may yet make the container. Up to any moment, a right
program that makes it a moment later has made the same calls, so any limit would fail a slow process. `Mismatches` (which passes now that `finish()` always waits) in `python.test_counters` and
`known_bugs.56-extra_container_before_a_slow_loop` show these, as expected failures.

**A further attempt to break it.** Its script and the case of 3bbd24f no longer hang. The programs that had got a false `misuse` (three patterns of cuts, loops that spin, sleep, work or wait for a thread, asyncio, convey.h) all end well. A script still got one if the missing call came from a thread that `threading` does not know, or from a signal handler, which is fixed with bug 170. Handlers that wait for outside events were judged only by reading: they make no call that counts as blocked.
