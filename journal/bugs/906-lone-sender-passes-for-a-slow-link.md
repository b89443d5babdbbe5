# Bug 906: a host that merely sends more is named for a slow link (open)

**Found by** an independent check of the operator's tools.

**How it showed.** Four hosts had equal links, and one had all the reads. It was named after 10 s. With `--drain-slow` it left,
and the job failed for want of the input.

**Cause.** `find_slow_hosts` measures work only by deliveries. A lone sender has the usual deliveries, and all its paths busy.

**Fix.** None was tried. Proposed: put the bytes sent into `Pace`, and name a link only if it moves fewer in a busy second than is
usual.

**Cost.** None so far.

**Test.** `known_bugs.906-lone_sender_passes_for_a_slow_link`, expected to fail.
