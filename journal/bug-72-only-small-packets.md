# Bug 72: a host that passes only small packets is never named (open)

**How it shows.** Every epoch ends in `broken_link` with nobody named, so the job regroups until it gives up. A dead UCX fabric does the same.

**Cause.** The agents' messages are small and get through, and a deaf data link blames neither end.

**No fix has been tried.** **Test.** `known_bugs.72-big_packets_never_arrive`, which is expected to fail.
