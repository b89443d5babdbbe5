# Bug 1771: a host that only paused hosts reach is named (open)

**Found by** an independent check on namespaces, in 6 runs of 6.

**How it shows.** A host's paths to all running hosts are dead, and a paused one could bridge them. The running hosts name it after the timeout.

**Cause.** To them it looks just like a death beside a pause, which must be told on time. The paused host's kernel knows better, and can't be asked.

**Mended in part.** If the running hosts are no quorum, nothing can be decided before a paused one wakes. They used to complain all the same, and a complaint is never taken back, so the host was named 0.2 s after its third had woken.
They now wait for that third's answer to a fresh question. `fault.dead-links-beside-paused-third` tests that.

**Left.** A quorum that runs still names it. To wait there would let any paused agent hold back the news of every dead host.

**No rule does both.** In one run host A has lost power, and the launcher on P is paused. In the other, A runs, and only its path to P works. P's kernel forwards nothing and tells nothing of A while its launcher is paused.
So the running hosts get the very same packets in both, for as long as the pause lasts. P4 has them name A after the timeout in the first run, and they therefore do in the second.
Only a third that runs outside the launcher could tell the two apart, and the contract lets all of a node's processes be paused.

**Test.** `known_bugs.1771-only_a_paused_host_reaches_it` is expected to fail.
