# Bug 1340: a host that is evicted behind a cut names those that have finished (open in part)

**Found by** the simulator ([seed 754634810](../260-who-is-owed-a-farewell.md)), and listed by a reading of the documents against the promises.

**How it shows.** One of four hosts is cut off and evicted, and the others finish. The cut heals after 16 s, at a timeout of 24 s. The evicted host is not told `excluded`, and names the other three.
It has no quorum, so nothing else follows from that. This was seen where agents can't sign, and as on Linux 4.18. With signing on a new kernel it stayed away, and so it did in nine runs at the default timeout.

**Cause.** A leaver does not wait for an evicted host, and leaves the ruling and the farewell to its kernel. That retries after about 14 and 27 s, and the host gives up in between.

**Fix.** At its exit, an agent has the retries of its plain connections kept 2 s apart, for ten minutes. Those of signed ones already had a limit. The host is then told within 2 s of the cut's end.
The test is `SilentHosts.test_one_that_is_evicted_is_soon_told_though_the_others_have_ended`, in `launcher/test_eviction.py`, which fails without the fix.

**What is left.** Before Linux 6.15 there is no such limit. And the leavers' machines may be switched off once they have finished. For that no fix is possible but the wait that the eviction was to end:
in one run they finished in the cut, and in another they lost power in it, and no packet of theirs arrives in either. `known_bugs.1340-evicted_host_misses_the_farewell` shows the first, and is expected to fail.

A pause can take the place of the cut. In `known_bugs.1340-seed_9400127350` the evicted host's agent wakes 5 s after the others have ended, reads no ruling, and names them. Probably its sockets were full. No fix was tried.
