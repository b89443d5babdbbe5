# Bug 452: a process that makes a trickle of updates is neither named nor logged

**Found by** someone attacking the fix of [bug 451](451-updates-taken-for-a-pause.md), which caused it.

**How it shows.** Under a pause limit, a process is stuck in a loop that makes an update now and then, and never calls `progress()`. It serves nobody and hears of no failure until a buffer fills.
The others wait for it, in silence. Before, it was named at the limit. Without a limit they wait too, but log that.

And a process without a limit of its own gives no such sign, so it can be named while one with a limit, in the same loop, counts as waiting for it.

**Cause.** An update shows life, but takes no turn.

**Fix.** The rule is now that the limit names a process if, and only if, its program has made no update and no call for that long. A hung loop with updates makes the same calls as a slow one, so neither is named.
Such a process now logs, after 10 s and each time that doubles, that others may be waiting for it. Every process [has the job's limit](463-pause-limit-of-the-host-before.md), and so gives the signs.
[Updates after a failure](871-held-updates-show-no-life.md) count too.

Having the next update take a turn by the clock was not built. Handlers would then run at other times with a limit than without.

**Tests.** `launcher.test_slow_updates`. The old case, which wanted such a process named, contradicted the rule and bug 451's test, and is gone.
