# Bug 99: `convey_begin` with different sizes gave `broken_link`

**Found by** an outside check against the promises, at commit 149963b.

**How it showed.** After a first epoch, one process began with 512 bytes and the others with 8. All got `broken_link`, which a recovery retries, where `misuse` is promised.

**Cause.** The process whose items had outgrown its connections dropped them, while the others began an epoch on them.

**Fix.** Before it drops them it runs an empty epoch with the other ending. That is done if all have outgrown them, and fails as `misuse` if any has not. The message then names the endings as well as the sizes.

**Test.** `c.convey.items_that_outgrow_only_one_conveyor_are_misuse`.

**Cost.** One more empty epoch whenever the connections are made again.

**Attempt to break it.** Plain and elastic conveyors whose items grew and shrank alike in all processes worked, with and without a limit on memory.
