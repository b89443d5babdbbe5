# Bug 205: a signed call that got no further than its SYN held up the plain one

**Found by** someone attacking the fix of bug 69.

**How it showed.** On a path that passes signed SYNs and drops later signed packets, the start took 2.5 s at a timeout of 4 s and 9 s at 30 s, and a crash could be told 2.5 s late.
The fix of bug 69 caused it.

**Cause.** The plain call waited for a signed one that had been taken, as it should for a busy peer.

**Fix.** It waits beyond 0.35 s only if the peer's kernel has acknowledged data on the signed call. The start takes 0.4 s, and the crash is told after 0.3 s.

**Test.** `Detector.APlainCallWaitsOnlyForASignedOneThatCarriesData` fails without the fix.

**Cost.** The early bytes of bug 184 may leave after 0.1 s. On a slow network, a plain call may be made that the signed one then replaces.

**Attempt to break it.** On a path that passes only the SYNs of signed calls the job started, a pause of 10 s only delayed it, and a crash was told after 0.3 s. Nothing was found.
