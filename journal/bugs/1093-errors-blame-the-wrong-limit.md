# Bug 1093: errors blamed the wrong limit

**Found by** an independent check of the guards.

**How it showed.** A full join or statistics folder gave "Free some memory". A low `ulimit -u` gave advice on `RELAY_AGENT` or a library,
or a bare `std::system_error`.

**Cause.** `ENOSPC` was taken to speak of shared memory everywhere but in commits. Nothing looked at why a thread or an agent had not started.

**Fix.** `ENOSPC` is a full disk, but for the three calls that have none. A refused thread or process names `ulimit -u`.

**Cost.** None.

**Test.** `launcher.test_limits`.
