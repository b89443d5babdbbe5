# Bug 835: evictions and early drops lose commits or the quorum

**Found by** independent checks of the operator's tools and of clients' records.

**How it showed.**

- Three dead links, or three `relay evict` at once, cost three hosts with two copies. Two hosts evicted each other, and no quorum was left.
- A crash under a paused launcher was not counted.
- The only heir of a host with notice was dropped.
- A newcomer that held nothing was counted as a survivor of a small job.
- A refused eviction was carried out when a paused launcher woke.
- A dropped host that some could still reach held up the regroup with its doubts, for the whole timeout.

**Cause.** Each agent judged alone, and for good.

**Fix, and its cost.** [One judge](../835-one-judge-of-removals.md). The protocol changes. Above 512 hosts, only the first three still ask for early drops.

**Tests.** `Removals` and `AgentThatCanRecover` among the unit tests. In `tests/launcher/test_eviction.py`: `test_a_paused_launcher_counts_as_a_loss_and_keeps_no_order`,
`test_dead_links_do_not_add_up_past_the_copies` and `test_the_only_heir_of_a_host_with_notice_is_not_dropped`. The simulator checks each ruling's removals against the true losses,
and an eviction no longer turns its `check_job_goes_on` off.
