# Bug 171: deadlocks that are not certain hang

**Found by** someone who was not recorded.

**How it shows.** Processes that wait for each other hang in silence if one is in a loop of its own: two epochs in differing order, or `try_update` and `progress()` against a capped target in an epoch.
On several nodes they also did if one waited for room, or was in a stream or `finish()` while items of that conveyor had not been pulled.

**Tried, and undone.** Such waits counted once they had stood still for the job's timeout. That failed right programs: bugs [168](168-cuts-give-false-misuse.md) and [170](170-own-loops-give-false-misuse.md).

**Fixed for the network.** Counts of pushes and pulls can't tell an item that is late from one that has arrived and is not being pulled, but counts of bytes can. A process that has stood still for 2.5 s reports, for each conveyor,
the bytes that it has sent less those that have reached it, read or not. If every sum is zero for 3 s, and no link has anything that could leave by itself, the network holds nothing, and the rule for one node applies.
Single and double cuts of up to 14 s, across a word or a stream, gave no `misuse`. The tests are `FindDeadlock.OnceEveryByteHasReachedItsHost`, `cluster.Standstill.MoreThanACapForATargetOnAnotherNode`,
and `test_so_it_does_on_several_nodes...` in `python.test_failures`.

**Cost.** A `WaitReport` has one more field for each conveyor. Every deadlock is found about 3 s later. A process that is blocked makes a system call for each link, ten times a second.

**Attempt to break it.** In twelve right jobs, one rank waited in a constructor with a full cap while the rest streamed to each other through handlers, on 1 to 3 hops, with items of 16 bytes to 1.6 MB.
They met cuts of 12 s, one way or both, of some or all connections or of large packets only, 30% loss, and a pause. None got `misuse`. Added delay and UCX were not tried.

**Given up for loops.** No fix is possible. Up to any moment, a right program that leaves its loop a moment later has made the same calls.

**Left to try.** Bytes that a very small `tcp_rmem` keeps out are not counted, nor those beyond the window of a UCX link that nobody reads. Such a deadlock still hangs.

**Test.** `known_bugs.171-deadlocks_that_are_not_certain` is expected to fail, for a loop.

**A fault in that fix.** The first look at the network came after 0.9 s, and began the stillness anew. The roll call that brings relief needs a second of stillness, and the allowance grows by itself every 2 s, so the two could miss each other for good.
A job with 5 million updates for a process that was making a conveyor then crawled: 3 runs of 10 under load, and none of 10 at 65b7d43. `test_a_conveyor_may_be_made_after_updates_that_only_one_process_makes` timed out so, once.
The look now comes after 2.5 s, and a deadlock is found after about 7 s. `LookoutTest.AWaitStaysTheSameUntilAnAllowanceWouldHaveGrown` fails with the old time.

That left the tests of a false `misuse` blind, since they waited only 6 or 7 s: `cluster.Standstill.NotWhile*`, and three in `BesideAConveyor` of `python.test_counters`.
With a planted fault that took every wait for a blocked one, and a silent process for one that waits, all seven passed. They now wait 10 s, and all seven fail with it.

**The log.** Where all stand still for 10 s, in loops of their own too, rank 0 logs who waits for whom and in what, and again each time that the wait has doubled. That covers bugs 38 and 56 too, and costs one roll call each time.
The tests are `cluster.logged_waits`. Bytes that have reached UCX now count as arrived: `fabric.Standstill.AlsoWithItemsThatNobodyReads`.

**The usual loop under a cap** is such a deadlock too, as an independent check of the containers found. A target that has set aside all of `overflow_bytes` waits in `while (advance(true) == working)`, and its sender in `add`.
The same calls come from a target whose loop also ends by a clock, and that program is right, and relies on the cap. To pass the cap or to fail would wrong it, so the log names `overflow_bytes`.
Merging under a cap was considered, and not built: distinct keys take more room in a table, so programs that fit today would hang.

**The cap is mended where there is a disk.** It bounds only the memory, and the allowance grows from it as it does without one: see [entry 2820](../2820-beyond-a-cap-lies-a-file.md). The test is `BeyondTheCap.UpdatesWaitForATargetInAPlainEpoch`.
