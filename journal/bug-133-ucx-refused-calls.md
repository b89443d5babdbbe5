# Bug 133: over `ucx-tcp`, refused calls break links before the timeout (open)

**How it shows.** If new connections are refused for 8 s of a 30 s timeout while a conveyor is made, epochs fail
with `broken_link`, and soon use up the regroups of `run_with_recovery`. TCP waits.

**Cause, from reading.** UCX makes connections of its own, and `UcxStream::tend()` takes a failed endpoint as final.

**Why it is open.** No fix was tried. One would make a new endpoint until the timeout. But the failure may come after the
first message, so the stream would have to keep what it has sent until it is known to have arrived, and discard what then
arrives twice. Only UCX's TCP transport makes calls that a firewall can refuse, and only a build with the tests has that.
No item is lost in silence.

**Test.** `known_bugs.133-ucx_refused_calls_break_links`, an expected failure, which needs root.
