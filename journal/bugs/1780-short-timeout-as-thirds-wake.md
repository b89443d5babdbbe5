# Bug 1780: with a short timeout, a phase fails when paused thirds wake (open)

**Found by** an independent check on namespaces, with `--short-timeout 8`.

**How it shows.** The path between two hosts is dead. One end and all possible thirds are paused for 18 s, and a cut of 1.4 s falls into that time.
When they wake, the phase fails as `regrouping`: "was to drop a host, which stays after all". Nobody is named and nothing is lost, but the phase is repeated.

**Cause, by reading.** `ShortTimeout::review` counts a peer as silent for as long as it is late, also while only paused thirds could say whether it lives.
The request to drop it raises the alarm at once. The thirds' answers then withdraw the request, but an alarm is never taken back.

**A fix** would have the short timeout wait for paused thirds, as the whole timeout does. None was tried.

**Test.** `known_bugs.1780-short_timeout_as_thirds_wake` is expected to fail.
