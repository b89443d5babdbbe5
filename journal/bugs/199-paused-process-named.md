# Bug 199: resets during a pause had the paused process named

**Found by** someone attacking the fix of bug 183.

**How it showed.** A process was stopped while the others made a conveyor. After one spell of resets at its port, of 18 s at a timeout of 30 s, or after two single resets however far apart,
all were told that it "could not be called for the timeout". The fix of [bug 183](183-turned-away-for-ever.md) brought that in.

**Cause.** The clock of calls that are cut off charged up to half the timeout for an attempt that the paused peer's kernel held, and never forgave.

**Fix.** An attempt that has connected and waits for its challenge does not run that clock. Once it has waited for an eighth of the timeout, and at least a second, the clock is cleared.
A shorter wait is counted when it is over, or a firewall that resets each call at once would be told late.

**Tests.** `TurnedAway.ForAWhileInTheMiddleOfAPauseIsNoDeadLink` and `TurnedAway.NowAndThenDuringAPauseIsNoDeadLink` fail without the fix.

**Cost.** A fault that lets each call wait that long for its challenge passes for a pause, until the callee itself says otherwise: see bug 183. A paused process is still named if for the whole timeout
no call to it stands that long, as one that runs would be.

**Attempt to break the mend.** At a timeout of 8 s, a paused process outlasted three spells of resets of 5 s. A running one behind lasting resets was named after 9.5 s.
