# Bug 133: over `ucx-tcp`, refused calls broke links before the timeout

**Found by** an outside check against the promises, at commit 149963b.

**How it showed.** If new connections were refused for 8 s of a 30 s timeout while a conveyor was made, epochs failed
with `broken_link`, and soon used up the regroups of `run_with_recovery`. TCP waits.

**Cause.** UCX makes connections of its own, and `UcxStream::tend()` took a failed endpoint as final.

**Fix.** A link sends nothing until a flush has shown that its endpoint is connected. One that fails before then has lost nothing, and is
made again each second. The escort tells the peer that a message is due, so a link that never connects is deaf after the usual time.

**Test.** `fabric.RefusedFabric`, which fails without the fix.

**Cost.** If UCX can't reach a peer at all, the warning still comes at once, but the epoch fails only after twice the timeout plus 2 s, and
at least 12 s. This has run only on UCX's TCP transport.

**Attempt to break it.** Calls refused by reset or ICMP, or dropped, on one host or all, for 8 s and 22 s of 30 s, also while new conveyors were made, only delayed.
