# Bug 909: a spare keeps a returning host out (open)

**Found by** an independent check of the operator's tools.

**How it showed.** A host was drained, and a spare on another host took its seat. Started again, it waited until the job ended.

**Cause.** `Roster::after` admits nobody beyond the size of the launch, and a spare never gives its seat back.

**Fix.** None was tried. Proposed: always seat an applicant whose own launch rank is free. The job could then outgrow its launch,
which the simulator's checker forbids.

**Cost.** None so far.

**Test.** `known_bugs.909-spare_keeps_a_host_out`, expected to fail.
