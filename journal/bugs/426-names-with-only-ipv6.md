# Bug 426: No job starts if host names have only IPv6 addresses

**Found by** a tester of the clients.

**How it showed.** `srun -N3 prog` timed out for lack of ranks 1 and 2. So it did if all hosts had one name. `RELAY_INTERFACE` cures both.

**Cause.** By default rank 0 listens on `0.0.0.0`, and invites the others to its host name.

**Why it stayed open.** No fix was tried. Listening on both families would change how every job starts, and this failure is loud and loses nothing.

**How it ended.** See [faults at real sites](../220-faults-at-real-sites.md).

**Test.** `site.ipv6`.
