# Bug 2633: the only bridge is removed just after the paths have died

**Found by** a model that tested the mends under network faults.

**How it shows.** The only bridge between other hosts can still be evicted or drained in the first seconds after their paths die, or for longer if those drop only large packets and are idle. That can lose the commits in memory.
`relay evict` exited with 0, and after the timeout the job ended with "the committed state is gone".

**Not mended,** for lack of time. The cause comes from reading, and the fix has not been tried.
`objection_to_parting` takes a path of which nothing is reported for sound. The hosts that stay should first answer each other directly, with a full packet.

**Case.** `tests/known_bugs/hosts/bridge_of_a_fresh_cut_is_evicted.sh`.
