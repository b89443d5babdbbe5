# Bug 730: a late host must have node rank 0's `-n`

Nothing was lost, and the job went on.

With `--min-nodes`, the formation has never heard from an absent host, and keeps as many launch ranks for it as node rank 0 has.
If the host then comes with `--rejoin` and another `-n` or `--spares`, it is refused. The error names the values that would do.
Once node rank 0 has itself come back, the error wrongly says that the host "joined" with those.

The promise check met it in 7 of 38 such jobs, all on uneven hosts.

**Fix.** The layout knows which shares are guesses. Such a host takes the first of its ranks if it is smaller, and new launch ranks from a reserve
of 512 if it is larger. It starts only as many spares as were kept for it, and says so. `--rejoin` and `--join` use one function for this.

**Cost.** The protocol. After such a start, new node ranks have higher launch ranks.

**Test.** `launcher.test_short_start`.
