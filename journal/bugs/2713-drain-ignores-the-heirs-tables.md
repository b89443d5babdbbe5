# Bug 2713: a drain went ahead although the heirs had room only for the packed shards

**Found by** a model that tested as an operator.

**How it showed.** Three of five hosts were drained, and left with exit code 0. Both heirs then lacked memory in the restore, and the commits were gone.

**Cause.** Only a refusal while the shards moved counted as a lack of room. A table takes three to six times as much, and is made after the leavers have gone.

**Fix.** If the leavers may stay, each heir asks the system for seven eighths of what its parts will grow by, and declines if that is refused. To keep the leavers until the restore is done would cost every drain a second regroup, and would not try the heirs' larger shares. A limit that strikes only when pages are touched, as a control group's does, is not seen.

A model that tested this fix lost the commits again with two live `State`s, since each was tried alone. Their sum is now asked for.

**Tests.** `state.drains.NoRoom`, `test_if_the_shards_fit_but_the_tables_would_not` and the next. **Cost:** one allocation that is not touched.
