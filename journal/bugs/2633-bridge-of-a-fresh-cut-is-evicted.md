# Bug 2633: the only bridge is removed just after the paths have died

**Found by** a model that tested the mends under network faults.

**How it shows.** The only bridge between other hosts can still be evicted or drained if their paths have begun to drop only large packets and nobody has noticed yet. Above 32 hosts, so it can just after they have died. That costs healthy hosts, and can lose the commits in memory.
`relay evict` exited with 0, and after the timeout healthy hosts were named. With a larger state the commit was gone.

**Not mended.** The cause comes from reading, and no fix has been tried.
A path that passes small packets is taken for sound. The hosts that stay should first answer each other directly, with a full packet, in a job of any size.

**Case.** `tests/known_bugs/hosts/bridge_of_a_fresh_cut_is_evicted.sh`.
