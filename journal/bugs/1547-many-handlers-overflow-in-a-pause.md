# Bug 1547: a pause overflows a later mailbox to which several handlers send

**Found by** an independent check of overflow memory, with random pipelines under cuts and pauses.

**How it shows.** Six handlers each send a tenth of a later mailbox's cap in one call. If the target is paused for 2 s, the phase fails with `overflow`. Without the pause it ends well.

**Cause.** A handler stops only once it has itself added beyond the mark. So the free half must hold one call of each, and not one call in all.

**Not tried.** A handler that has already sent there in the phase could stop as soon as the mark is passed. That leaves first calls, and to hold those back is what made [bug 1541](1541-precaution-makes-a-circle.md).

**Fix.** Beyond the cap, items go to the scratch file: see [entry 2820](../2820-beyond-a-cap-lies-a-file.md). Only where no disk has room is it still `overflow`.

**Test.** `BeyondTheCap.APauseOnlyDelaysSeveralHandlersOfALaterMailbox`.
