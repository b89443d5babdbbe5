# Bug 2302: a host's only process was not replaced after a lack of memory

**Found by** an independent check.

**How it showed.** Under `--restart`, the replacement was told "this node has left the job, as all its members have", and the job went on with one host fewer.

**Cause.** A starved process leaves in good order, so its agent took the host to be vacated, and said farewell.

**Fix.** A host is not vacated while its launcher expects a replacement. That costs nothing.

**Test.** `test_so_is_a_hosts_only_one` in `launcher.test_shortage`.
