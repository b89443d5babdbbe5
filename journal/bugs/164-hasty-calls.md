# Bug 164: hasty calls flooded a slow network

**Found by** someone who was not recorded.

**How it showed.** A fix of [bug 45](45-silent-crowd.md) caused it. Two hosts of 16 processes made a conveyor at 2 Mbit/s, during a cut of 2.5 s at a timeout of 4 s. Each named the other.

**Cause.** Each unanswered link made about 170 more calls, 29,000 in all. After the cut they filled the path, so that none was answered in its short life.

**Fix.** They are gone. That job makes 1,035 calls and goes on. A full queue is now told by the callee's agent.

**Test.** `Dialer.MakesFewCallsInATimeout`, which fails without the fix. **Cost.** A call finds a place in a crowded queue later.

**Attempt to break the mend.** The two cuts that had flooded a slow link only delayed, with 1,052 and 4,094 calls.
