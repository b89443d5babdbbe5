# Bug 266: A stall after heavy loss has ended

**Found by** an outside check against the promises, at commit 65b7d43.

**How it shows.** After 21 s of 20% loss at a timeout of 4 s, a job that was making conveyors stood still for up to 15.5 s on a
sound network, and then went on rightly. 2 of 28 runs stood for over 10 s. With aimed losses it stood for 22 s, at a timeout of 7 s.

**Cause.** If the last packet of TCP's handshake is lost, the accepting kernel takes the time until a retry gets through for
the round trip: 1, 3 or 7 s. Its first retries of data are then three times that apart, and later ones twice as far each time.
Back-off is limited to less than 30 s only after a first retry, and never to under three round trips.
A caller calls again if a peer that runs sends it no challenge or verdict, which covers the greeting. The false round trip outlives that.

**A try that failed.** Where the kernel would put off its first retry for more than the timeout plus 1 s, retries were limited to that time until
the estimate had fallen below it. From Linux 6.15, the next epoch was then done 6 to 8 s after the loss had ended, where it took 22 s.

**Attempt to break it.** Pauses of 90 s with cuts, on links with a false round trip, passed with open and full windows. But once a paused receiver's window has shrunk to nothing,
Linux [gives up after a silence of twice the limit](../18-packets-and-wake-ups.md#a-stall-after-a-long-pause), and such a receiver gives no samples that would lift the limit.
One retry that was lost in a cut of 1.5 or 5.5 s then gave `broken_link`: 3 of 3 runs, against 0 of 2 without the fix.

The fix was undone, since it failed an epoch where this bug only delays one. It brought [bug 268](268-lost-retry-at-a-shrunk-window.md) on much sooner.
To lift the limit when the window closes would help only a sender that is calling `advance`.

**Fix.** The accepting side puts off a call whose first retry would take over a quarter of the timeout, and over 2 s. The caller makes a fresh one, and counts nothing against its peer.
A path may really be that slow, so the third call in a row is accepted. The cost is up to two more handshakes there, and one system call for each link.

**Test.** `cluster.cuts.LateHandshake`.
