# Bug 833: a drain that nobody can take over from hangs, and switches `--restart` off for good

**Found by** an independent check of the operator's tools.

**How it showed.** `relay drain` of all three hosts waited for 600 s and failed. No process was replaced after that, and all three left when a host joined later.

**Cause.** Each agent took the other two for heirs, and a notice was never withdrawn.

**Fix.** An order lists all its hosts, and none of them is an heir to another. An order is called off, and its command told, when no heir is left or five hand-overs have failed.
Until its last member has gone, a host on notice still restarts its processes and keeps its spares, which only ask for no seat.

**Cost.** The protocol changes. `--drain-slow` tries once for each host.

**Tests.** `test_a_drain_of_all_hosts_is_refused_and_leaves_no_trace` and `test_it_is_called_off_when_the_heir_is_lost` in `tests/launcher/test_notice.py`.
