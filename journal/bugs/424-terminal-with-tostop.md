# Bug 424: A job hung on a terminal with `stty tostop`

**Found by** a tester of the operator's tools.

**How it showed.** `relay run -n 2 echo hi` never ended there, though it was in the foreground. Nor did `relay-kmer -q` once rank 0 had died and the next rank told of it.

**Cause.** Each rank has a process group of its own, so it counts as a background job, and was stopped by SIGTTOU as it printed.

**Fix.** A rank ignores SIGTTOU if its output or errors go to a terminal that has `tostop` as it starts.

**Cost.** The ranks of a job that really is in the background print there too, as rank 0 did already. A `tostop` that is set later still stops them.

**Test.** `launcher.test_signals`, `test_every_rank_writes_to_a_terminal_that_stops_background_jobs`.

**What was left,** found by a tester attacking the fix. GNU `timeout` sets SIGTTOU back to its default in its child, so `relay run -n 2 timeout 4 echo hi` still stops rank 1.
So is a rank stopped that writes to `/dev/tty` while its output and errors go elsewhere.

**Second fix.** Each rank gives up its controlling terminal with `TIOCNOTTY`, in place of ignoring the signal. It keeps its session and its streams, but can't open `/dev/tty`.
`test_so_does_one_whose_wrapper_resets_its_signals` shows it.
