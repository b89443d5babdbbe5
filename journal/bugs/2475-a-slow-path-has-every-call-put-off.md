# Bug 2475: at a long round trip, resets stall a job for minutes

**Found by** a model that tested links that heal.

**How it showed.** At a round trip of 6 s, one round of resets stalled four hosts for 110 s or more.

**Cause.** The fix of [bug 266](266-stall-after-a-late-handshake.md) puts a call off twice if its round trip looks too long to be true. Here it was true, so each link shook hands three times.

**Fix.** The caller says what its own kernel has measured, and a call is put off only if the two disagree. The stall is now 54 s, or nine round trips.

**Test.** `cluster.storms.LongRoundTrip`.
