# Bug 290: a launcher that was short of time left two crashes out of the list

**How it showed.** Five processes on three nodes were killed at once, with `--restart`. The list named three. The other two, of one node, were in the next list, though their launcher had reaped
them over a second before the first. `fault.random-agents` failed so (seed 11) in one run of ten, on three cores that many other jobs shared.

**Found by** a developer, while looking for tests that fail by chance.

**Cause.** By reading, and from the times in the record. An agent gathers changes for 50 ms before it reports again, and one that is silent for 0.6 s is taken to be paused ([bug 76](76-simulator-seeds.md)).
A replacement enrols within those 50 ms. The launcher then looked up every process of the host, over a thousand here, to find the replacement's descendants. The agent has the same thread, and stood still with its report unsent.

**Fix.** Other processes are looked up only if one of the rank's group has a child. A launcher makes about a dozen reads for a replacement, where it made 2,500.

**Test.** `test_the_launcher_looks_up_no_strangers_while_it_has_deaths_to_report` in `launcher.test_recovery`.

That seed did not fail again in over 100 runs each with and without the fix, twelve at a time on three cores. So it is not shown that this was the whole cause.

**What remains** is bug 76. A rank behind a script costs the whole look. And a launcher that gets no processor for a second is a paused one, so that its crashes are in the next list.

**Left to try.** To take the look in another thread, or to start replacements only once the report has gone.

**Attempt to break it.** Helpers in sessions of their own were treated as before, in four variants.
