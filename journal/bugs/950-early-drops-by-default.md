# Bug 950: by default, a cut of 8 s cost live hosts and their copies

Found by an independent check of clients' records under faults. Three dead links of 12 s among six hosts had three hosts dropped, and the commit was gone.
The guarantees say that the default timeout of 30 s outlasts a cut of 25 s.

**Cause.** A job that could recover dropped a host after 8 s of silence, unless it had been given a timeout.

**Fix.** The short timeout applies only if it is asked for. That makes the default safe. What makes the option safe is a matter of its own: each agent judged alone whether a drop was affordable.

**Cost.** A dead host now stops such a job for 30 s in place of 8 s, unless an operator evicts it.

**Test.** `test_by_default_a_cut_of_half_the_timeout_costs_no_host` in `tests/launcher/test_eviction.py`. The test of the early drop now gives `--short-timeout 8`, and is otherwise as it was.
