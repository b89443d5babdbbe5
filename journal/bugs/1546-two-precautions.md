# Bug 1546: large calls in two mailboxes at once can overflow without a circle

**Found by** an independent check of the fix of [bug 1541](1541-precaution-makes-a-circle.md).

**How it shows.** Two capped mailboxes each hold a call of over a 16th of their cap, and their handlers feed later mailboxes with caps. Those fill beyond their half, and the phase can fail with `overflow`.

**Cause.** The handlers of both later mailboxes wait in case they should send to the earlier ones, and so make a circle. One of them must run, and Relay can't know which would send nothing there.

**Tries.** To let the first on the trail run overflowed a pipeline that had worked, in 5 of 6 runs. To raise the marks only overflowed one whose later stages have little room.
Now the marks rise first, and a handler runs when a cap is nearly full. That serves both, and leaves the pipeline that has both traits, or calls of over a 64th into the later stages.

**Another form.** A handler is let through only when a 32nd of the cap is free, so a call of over a 64th into a later stage can overflow first. One chain of eight mailboxes with calls of a 20th failed in 13 of 20 runs,
as it did before bug 1541's fix. To let it through at an 8th was not tried: by reading, that would fail pipelines which need between 7/8 and 31/32 of such a cap, and now work.

**Tiny items.** A call's size is counted without each item's 8 bytes of overhead, so two calls of single bytes can fill a cap together. Counting the overhead mended that, and was undone:
more handlers then waited as a precaution, and 2 of 675 random chains of 8-byte items overflowed that had not.

**Fix.** Beyond the cap, items go to the scratch file: see [entry 2820](../2820-beyond-a-cap-lies-a-file.md). Only where no disk has room is it still `overflow`.

**Test.** `BeyondTheCap.LargeCallsInTwoMailboxesFeedLaterOnes`.
