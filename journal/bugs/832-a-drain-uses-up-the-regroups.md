# Bug 832: a drain ends a healthy job that is at its limit of regroups

**Found by** an independent check of the operator's tools.

**How it showed.** Under `--max-regroups 1`, a host joined and another was drained in the same phase. All gave up, and the commits in memory were gone.

**Cause.** Every regroup counted, also one that Relay had asked for itself.

**Fix.** `is_orderly` tells from the ruling's cause whether a generation ended only so that processes could come or go. The roster does not count such a regroup, and
`run_with_recovery` never gives up on one. A program's own `regroup()` on a healthy job still counts. Orderly ones have their own bounds: an admission follows a commit, and a drain has five tries.

**Cost.** With a limit of 0, a drain runs the phase again.

**Tests.** `test_a_drain_needs_no_regroups_to_spare` and `test_and_uses_up_none` in `tests/launcher/test_notice.py`.
