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
now lets the ends of such a cut be named, as it does for any cut that has healed. The generation must have
newcomers and never finish an epoch. The cut must part two of its members, last the timeout less a second of
keepalive, and heal at most 0.5 s before the return.

**`damaged-frame`.** In the failed run 22.7 billion items arrived intact, so nothing damaged was
delivered. We had the router note the length of the packet that it spoilt. All 192 packets of several
segments failed the epoch. The 6 misses were all among the 8 of a single segment, which is what a loss
probe is. With probes off, no single segment was hit in 151 runs, and every run failed the epoch. So the
kernel had dropped a spoilt copy, as in [the audit](16-review-of-fault-tests.md). The scenario now turns
probes off, and demands the same.

### Afterwards

Two thousand fresh random runs passed, from seeds 300216949 and 281070790. With the simulator's fixes as
well, 999 of 1,000 did, from 717730050. The one, 717730679, was the checker again. A one-way cut fell in a
regroup, and each side entered a generation 1 of its own, as the guarantees allow. The two processes behind
the cut returned from `regroup()` 0.12 s after it healed, and named the rest, which had gone on without them.
Each side names the other, so the checker now allows naming those in a rival generation that left the
observer out. Whether that rival had the right to is judged as before. Replays of that seed, 44 of 60 of
which failed, also showed veterans named after such a cut. The rule for 510147661 had covered only newcomers.

Then 20 of 20 replays passed, and 1,000 of 1,000 fresh runs from seed 873391800. The corrected checker
still rejects the old records of seed 424546829.

## In the simulator

Before this work, 6 of 350,000 fresh seeds broke a promise, beside those that
[17](17-witnesses.md) and [41](41-gossip-at-scale.md) left open. Afterwards none of 900,000 did, in three
runs, of which the last was on the final code. Two known seeds still fail; see below.

### Fixed

| Seeds | Cause | Fix |
|---|---|---|
| 531501503, 531525146, 4178600096, 116864620 | A farewell is said once. A firewall's reset lost it, or it was not said to a host that had been silent a moment before. | A leaver first gossips its outcome, and waits up to the timeout until its successors' kernels have acknowledged that. |
| 2916347166 | A firewall reset all of a process's connections, and then it was paused. The only one calling it was not its usual caller, and left. | Whoever calls a disputed refuser waits for it, as for a successor. |
| 116778896 (the kind of 2254510203) | An excluded process handed on a list that no roll call had confirmed. | A list of the lost is not adopted from a process that is on it. |
| 4178560282 | A firewall lifted, the last answer completed the roll call, and the list beat the refuser's own objection by a hop. | A list that rests on refusals waits 200 ms from the end of the roll call. That mostly falls within the settling time. |
| 116762150 (the kind of 2851343640) | Watches that a firewall reset just before a regroup were forgotten, so nobody disputed its refusals. | The next generation inherits every watch that was dialled, open or not. |
| 2584001729 | A lost process that kept running was accepted, hung up on, and called again without a pause. It broke no promise, but 300,000 runs took a third more events than usual. | A lost caller is told the gossip and not accepted, so it backs off. |

The first has a price: a process that finishes during a cut may take the timeout to exit, where it took
2 s. Sending the farewell itself early was rejected on paper. The others would name a leaver that waits
for a sleeper, and it would then stop waiting.

We had blamed 2254506661 on the checker. Its trace shows farewells lost to a firewall, which a later cut
only made the checker describe wrongly. That check is unchanged.

### Two changes to the checker

- **An abandoned dispute** (2254489892, 531476711, 4178614066). A process is refused before the close of its
  watch arrives, objects, and is paused or killed. What it knew is just what a firewall would have shown,
  and so is what the rest know. They must wait, or name healthy processes in the other case. The news
  may now take the timeout longer, but only if no running survivor had a watch of its own on the refuser
  or shared its host. A grace before objecting would only swap the late list for a wrong one.
- **Stranded** (3960657260). A process paused before it had any connection was excused if a dead link at
  its caller's host got it named lost. Now that link may be at its own host too. Nobody waits for a
  process that is lost.

### Not fixed, and not excused

Both were in the guarantees, and have been fixed since: see [42](42-three-rare-seeds.md).

- 2532222854: each end of a dead link names the other while the third host sleeps, and the sleepers adopt
  different lists. The ends can't do otherwise. The sleepers could, with a roll call of their own
  before they adopt one.
- 2916407027: a firewall resets the watch on a process, which then crashes while its only node-mate is
  paused. Its refusals time out, and the whole host is named. A fresh call to the node-mate would show
  that the host is not at fault.

## The last runs

On dd9a82d, after the last fix to TCP links, by someone who wrote none of it. Other work kept the load of
the 32 cores near 45. Each was run once.

| What | First seed | Result |
|---|---|---|
| The whole independent audit | 689455145 | 224 runs, 10.9 billion items, no finding |
| `relay-chaos run`, in five lots of 200 | 534025174 | 1,000 of 1,000 passed: 1,845 regroups, 92.7 billion items |
| `relay-sim --runs 100000` | 3626188228 | None broke a promise |

In `relay-chaos`, survivors were told of a crash after a median 0.30 s, and at worst 1.32 s (7,382 told).
They were told of a cut a median 0.37 s after the timeout, and at worst 1.37 s (2,296 told).

Two things are **not fixed**:

- The 1.32 s, in seed 534025296, would have failed `--time-limits`. No other run took over 0.4 s. Its record
  was not kept, and one replay took 0.30 s, so the cause is not proven. That seed's last crash falls amid
  5% packet loss, and a call that is lost once is repeated after 1 s.
- Simulator seed 644175836, one of 320,000 run just before, leaves a healthy process out of a regroup, on
  dd9a82d too. A link dies between two of three hosts, and processes leave while that is being settled. The
  third host's last process sides with one end, and the other end goes on without it. Only one side goes
  on, but P4 spares a process that both ends can reach. It has been fixed since: see [42](42-three-rare-seeds.md).

### The audit once more

On 6b1bc55, someone who wrote none of it ran the whole independent audit once, from the fresh seed 605276872,
while the load of the 32 cores went from 38 to 50. It made 167 runs of 72 scenarios, with
45,684 epochs and 4.1 billion items. There was no finding, in outcomes or in times.

### After the fixes for splits and for taken ports

By someone who had written none of 520f3b9. Each was run once, in five lots of 200 for `relay-chaos`, while the load of
the 32 cores went past 200. The review then changed [one rule](16-review-of-fault-tests.md), so it ran a fresh thousand on that.

| What | Commit | First seed | Result |
|---|---|---|---|
| `relay-sim --runs 100000` | 520f3b9 | 3596632719 | None broke a promise: 132,513 faults, 35,218 regroups |
| `relay-chaos run` | 520f3b9 | 569607726 | 1,000 of 1,000 passed: 1,852 regroups, 15.2 billion items |
| `relay-chaos run` | f482e7c | 920030435 | 1,000 of 1,000 passed: 1,799 regroups, 38.3 billion items |

| Seconds until a survivor was told | Commit | Survivors | Medians of the lots | Worst |
|---|---|---|---|---|
| After a crash | 520f3b9 | 8,108 | 0.32 to 0.33 | 0.47 |
| | f482e7c | 7,586 | 0.31 | 0.63 |
| After a cut, beyond the timeout | 520f3b9 | 2,386 | 0.28 to 0.36 | 1.29 |
| | f482e7c | 2,147 | 0.31 to 0.56 | 1.34 |

The first thousand passed although that commit could refuse a quorum: no random run has a narrow range of ports.
