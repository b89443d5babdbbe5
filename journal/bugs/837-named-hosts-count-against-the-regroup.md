# Bug 837: hosts that the ruling has named still count against the regroup

**Found by** an independent tracing of the seeds of bug 211, such as 633024101.

**How it showed.** One host of three was lost and named. A second was lost before the regroup, and the first was refused, although it would have gone on a moment later.

**Cause.** The succession needed a quorum of the whole generation, less those of the named whose farewell had arrived.

**Fix.** The ruling is still decided by the whole electorate, and those that it names don't count for the succession. No quorum proposes one without that decision, and a list that was told alone shrinks nothing.
`tests/model/regroup.pml` had the rule first: about 120,000 states for each of four sets of named agents have one decision. Dropping either condition gives two, and both are planted bugs now.
The simulator's rule for quorums changed to match, in both directions.

**Not changed.** A launcher without processes still says farewell to make way for its replacement, which is [bug 63](63-dropped-vote.md). Otherwise `--replacement-wait` would always wait in vain for a launcher that a supervisor starts again.

**Tests.** `test_hosts_that_the_ruling_has_named_no_longer_count` in `tests/launcher/test_eviction.py`, `model.regroup_without_*` and `sim.the_named_do_not_count`.
