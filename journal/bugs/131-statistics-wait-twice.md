# Bug 131: with statistics, leaving waited twice for one paused process

**Found by** an outside check against the promises, at commit 149963b.

**How it showed.** Leaving took 11 s where 5 are promised. With three or more of the lowest ranks paused it
took 15 s, and the leaver dropped its figures.

**Cause.** A process that had given up on a lower rank, and so became the writer, then asked that rank for its
account. The writer's quiet second came on top of its patience. Lower ranks were tried one at a time, and at
most three.

**Fix.** The writer does not ask those that it has given up, and the quiet second counts. After two silent
ranks a process calls the next 256 at once, and passes over all that are silent.

**Test.** `insight.stats`, `test_a_paused_writer_is_waited_for_once` and
`test_many_paused_writers_do_not_cost_the_file`.

**Cost.** A low rank that wakes after its 5 s is missing from the file. A process still drops its figures,
with a warning, if it meets a silent writer after that roll call, as when more than 258 low ranks are paused.

**Attempt to break it.** Pauses of 4.5 s cost no figures. With 1, 2, 3 and 5 low ranks paused, leaving took 5.3, 10.5,
15.7 and 15.7 s. A low rank that wakes late can cost the figures of healthy ranks, as it could before: that is
[bug 140](140-late-writer-drops-accounts.md). The bound in `docs/observing.md` left out the wait for a verdict, and
now has it.
