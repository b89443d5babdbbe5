# Bug 431: with no reader of the log, one crash killed every survivor

**Found by** a tester of the operator's tools.

**How it showed.** Standard error was a pipe whose reader had gone, as after a `tee` has died. The job ran on until one process was lost. Then all ended with SIGPIPE, one after another. At 149963b only the first did.

**Cause.** The lowest survivor logs that it regroups, and only the launcher was proof against SIGPIPE. Each such death was a new loss, for the next to report.

**Fix.** Relay blocks SIGPIPE around its log lines and around statistics that go to a stream, and takes back the one that it has caused. `relay-kmer` ignores the signal.
What a program prints itself is still its own affair, and so it is in `relay-bench`.

**Tests.** `Log.*`, `kmer.recovery` (`test_a_death_while_nobody_reads_the_log`), and `test_a_pipe_that_nobody_reads_kills_nobody` of the statistics.

**Cost.** Four system calls for a log line. If the reader of `relay-kmer`'s output goes, it now reports an error, where it died in silence.

**Attempt to break it.** 13 runs into a dead pipe ended as they should. A mistake on `relay-kmer`'s command line still gives 141 there, and not 2.
