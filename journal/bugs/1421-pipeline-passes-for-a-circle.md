# Bug 1421: a pipeline of three mailboxes overflowed

**Found by** an independent check of the containers. 40e7e104 has it too.

**How it showed.** Mailboxes A, B and C were made in that order, and each handler sent one item to the next. With a cap of 8 MiB the phase failed with `overflow` in every run.
Without a cap the last stage starved for 60 s, while 443 MiB piled up.

**Cause.** A handler waited while any earlier chute had overflow memory in use, even one to which it never sent. So C waited for B, which was stopped by C. Relay made the circle itself, found it, and raised the marks.

**Fix.** One rule for both kinds of wait: a handler waits only for overflow memory to which it has added.

That let five handlers each put a call of 1 MB in a cap of 4 MiB, as an independent check found. So once such calls take a 16th of a cap, all later handlers wait as before,
unless that [makes a circle](1541-precaution-makes-a-circle.md).

**Cost.** Without a cap, that memory may hold one call of each handler that sends to it, in place of one call in all.

**Test.** `OverflowStop.APipelineIsNoCircleInAnyOrderOfItsMailboxes` and `LargeCallsOfSeveralHandlersTakeTurnsAtAnEarlierMailbox`.
