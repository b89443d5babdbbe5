# Bug 730: a late host must have node rank 0's `-n`

**Open.** Nothing is lost, and the job goes on. `tests/known_bugs/launcher/late_host_of_another_size.sh` shows it.

With `--min-nodes`, the formation has never heard from an absent host, and keeps as many launch ranks for it as node rank 0 has.
If the host then comes with `--rejoin` and another `-n` or `--spares`, it is refused. The error names the values that would do.
Once node rank 0 has itself come back, the error wrongly says that the host "joined" with those.

The promise check met it in 7 of 38 such jobs, all on uneven hosts. A mend would give the host new launch ranks, as `--join` does for a new node rank.
