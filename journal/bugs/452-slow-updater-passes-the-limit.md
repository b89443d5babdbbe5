# Bug 452: a process that makes a trickle of updates is neither named nor logged (open)

**Found by** someone attacking the fix of [bug 451](451-updates-taken-for-a-pause.md), which caused it.

**How it shows.** Under a pause limit, a process is stuck in a loop that makes an update now and then, and never calls `progress()`. It serves nobody and hears of no failure until a buffer fills.
The others wait for it, in silence. Before, it was named at the limit. Without a limit they wait too, but log that.

And a process without a limit of its own gives no such sign, so it can be named while one with a limit, in the same loop, counts as waiting for it.

**Cause.** An update shows life, but takes no turn.

**Left to try.** The control thread could ask for a turn ten times a second, which the next update would take. That changes when handlers run, and was not built.

**Test.** `known_bugs.452-slow_updater_passes_the_limit`.

**Beside it.** Updates after a failure show no life, or one that ignores the failure would hang the regroup. So a healthy process that goes on updating past the limit is then named, as it was before bug 451. That has no case of its own.
