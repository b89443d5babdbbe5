# What fresh seeds found

## On real processes

[17-witnesses.md](17-witnesses.md) left four seeds of `relay-chaos` failing, and `damaged-frame` failed
once under load. Two were Relay's fault, and three the tests'.

| Case | Before | After | At fault |
|---|---|---|---|
| Seed 424546829 | 8 of 8 failed | 0 of 12 | Relay |
| Seed 986 | 7 of 276 refused | 0 of 250 | Relay, in two ways |
| Seed 424546961 | 8 of 8 | 0 of 12 | The scenario |
| Seed 510147661 | 10 of 14 | 0 of 12 | The checker |
| `damaged-frame` | 6 of 200 | 0 of 151 | The scenario |

The runs of seed 986 and `damaged-frame` before the fixes had extra logging, and 6 s as the limit on
hangs, which cut 152 of the 276 short.

### Sleepers that accuse (424546829)

The pause limit struck 22 of 35 during a partition, so neither side had a quorum. A log of who gave up
on whom showed the rest. The sleepers woke, were handed a minority's list with themselves on it, and
gave up on whoever handed it over. They gossiped that to processes which had given up on them but not yet
drawn the list, and were believed.

Now one that has been given up on takes no side. Its gossip is not merged, and if it knows, it accepts
any list that names it.

### A lone survivor amid packet loss (986)

The survivor's view at the refusal showed two causes.

- **Four times, one exit was `unproven`.** In the two that we read in full, a caller's watch was still open when the list was
  drawn, 0.3 s after the crash. A close that is lost once came after 0.21 s, so these were lost twice. If
  the quorum needs such a close, the list now waits until 0.7 s after the alarm. Counting a close after
  the list would be unsound: that process may have served another side since. Three losses in a row still
  refuse the survivor.
- **Three times, a host that was answering was named for silence.** Inferred from the times: a scout's
  call was lost twice, and the kernel's third try is due after 3 s, past the 2 s timeout. The watch's
  probes were refused all the while, which counted for nothing. A refused probe now has the line dial
  again, if it is still waiting for an older call.

### Three tests that were wrong

**424546961.** We had thought that a member carried on at the launcher that exited with 1. None did. The
scenario took its list of last members just after the sleepers woke, 0.4 s before they were told. That
launcher's only process was then cast out, before the rest regrouped. A launcher with no process left was never
expected to exit with 0, and `relay run --help` now says that it does not wait. The scenario now leaves out
members that were refused after it took the list. The checker judges each such refusal.

**510147661.** A replacement applied, its host was cut off for 3.8 s with a timeout of 2 s, and it was
admitted meanwhile. `regroup()` waits for newcomers, and returned 38 ms after the cut healed. That host
was lost by the contract, but the checker saw no cut in a generation that it dated from that return. It
now lets a newcomer be named, and nobody else, if a cut parted it from a veteran for the whole timeout and
healed at most 0.5 s before the return, and the generation never finished an epoch.

**`damaged-frame`.** In the failed run 22.7 billion items arrived intact, so nothing damaged was
delivered. We had the router note the length of the packet that it spoilt. All 192 packets of several
segments failed the epoch. The 6 misses were all among the 8 of a single segment, which is what a loss
probe is. With probes off, no single segment was hit in 151 runs, and every run failed the epoch. So the
kernel had dropped a spoilt copy, as in [the audit](16-review-of-fault-tests.md). The scenario now turns
probes off, and demands the same.

Afterwards 1,000 of 1,000 fresh random runs passed, from seed 300216949.
