# Bug 1780: with a short timeout, a phase fails when paused thirds wake

**Found by** an independent check on namespaces, with `--short-timeout 8`.

**How it shows.** The path between two hosts is dead. One end and all possible thirds are paused for 18 s, and a cut of 1.4 s falls into that time.
When they wake, the phase fails as `regrouping`: "was to drop a host, which stays after all". Nobody is named and nothing is lost, but the phase is repeated.

**Cause, by reading.** `ShortTimeout::review` counts a peer as silent for as long as it is late, also while only paused thirds could say whether it lives.
The request to drop it raises the alarm at once. The thirds' answers then withdraw the request, but an alarm is never taken back.

**It could also cost a host.** Among three, with the only third paused for 15 s, the request was granted as that one woke, before a route stood. A later check saw that in 6 runs of 8.

**Fix.** The short timeout does not run while members that were asked to be thirds are mute, and nothing could be decided without them. That is the whole timeout's rule, and it costs little: no request could be granted meanwhile.
A host that is really dead is dropped half the short timeout after they wake.

**Test.** In the story `short-timeout-beside-a-paused-third` an epoch failed in 400 runs of 400, and a healthy host was dropped in 355. Now neither happens in any. The old case on namespaces passed in 3 runs of 3, and still failed without the fix.
