# Bug 909: a spare keeps a returning host out

**Found by** an independent check of the operator's tools.

**How it showed.** A host was drained, and a spare on another host took its seat. Started again, it waited until the job ended.

**Cause.** `Roster::after` admits nobody beyond the size of the launch, and a spare never gives its seat back.

**Fix.** In a job with a `Checkpoints`, a launcher that has no member always gets its own launch ranks back. A late replacement beside members still waits for a free seat, as a spare does.

**Cost.** Such a job can outgrow its launch by its spares, as it can by `--join`.

**Test.** `test_a_host_returns_although_spares_have_its_seats` in `tests/launcher/test_joining.py`.
