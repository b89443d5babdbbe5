# Must a list wait for a second silent host? Not if it answered well after the first fell silent

**The problem.** An agent reported no timeout while any other peer was late, so that one split makes one list. A host that fell silent 20 s after the first so held back all news for 20 s.

| Option | |
|---|---|
| Name the second with the first | It has not had its timeout, and its cut may heal. |
| Rule on each timeout by itself | Probes are 3 s apart, so one split would make several lists. A host with many dead links would cost their healthy ends one by one. |
| **Do without a host that answered after the first had missed a probe and a second try** | At the default timeout, that is 5.25 s after the first's last answer. It can't have gone with the same cut. |

Only the last was built. An agent that sees such a host reports it as `silent_later`, since in a sparse mesh most have no clock for it. The ruling then waits neither for its answer nor for its vote.
The regroup does. If it times out, it is lost between the two decisions, and an interim generation names it. If its cut heals, it stays.

The list still waits in four cases:

- Somebody vouches for the first. Then these are dead links, and it takes them all to find the bad end.
- The second answers in one direction. A one-way firewall may have stood for any time unnoticed.
- The rest are no quorum without it.
- It alone could know that an epoch was done, and it may stay.

In the story `second-silent-host` the second is cut off 15 to 22 s after the first, at a timeout of 30 s. All the others were told within 32 s of the first cut in 1,800 runs: with broadcast, with a leader and in a sparse mesh.
The checker demanded every death from before the alarm in the list. It now excuses one behind a later cut that has not timed out.

**What it costs.** The job goes on no sooner, and two silent hosts now cost two lists where they cost one. Programs only hear sooner.

**What failed.** At first an agent dated the first silence only by its own timeout. In a sparse mesh it takes the first accuser's word and never has one, so 23 of 100 runs were late. An accusation now dates it too.
Some of those 23, and 38 of 300 in a whole mesh, were the story's fault: it let the second host be the last to vote on the epoch.

**Left.** A crash during a cut still waits for that cut, as P4 demands. The checker of `relay-chaos` still wants both hosts in one list, but none of its scenarios has two cuts so far apart.
