# Bug 330: with statistics, a process that left early was in no list

**Found by** a tester of the core, at b42480d.

**How it showed.** Rank 1 returned from `main` while the others were in the next epoch. They got `lost` and rank 1, but with `--stats` they got `broken_link` and an empty list.
The regroup then dropped rank 1, so a program that shares out the work of the lost lost that rank's.

**Cause.** Its conveyor ended just before its job, so a neighbour raised the alarm. The leaver then waited for the verdict, to put that in the statistics, before it said that it was leaving.

**Fix.** It says so first, and that it awaits the ruling. Its agent takes it for gone, but still sends it that one message.

**Test.** `launcher.test_endings`: `test_one_that_leaves_just_after_an_alarm_is_named_as_it_is_without_them`.

**Cost.** `Leave` has a new field, and such a process sends it twice. The protocol is `RELAY014`.

A process that ends its conveyor and leaves only after the verdict is in no list, with statistics or without. That is [bug 216](216-error-exit-instead-of-regrouping.md).

**Attempt to break it.** In about 215 runs on real sockets, shared with [bug 236](236-named-end-is-not-told-so.md), no job had two sides or differing lists, and no launcher hung.
Ten kinds of ending were tried for this fix, and only the lists changed.
