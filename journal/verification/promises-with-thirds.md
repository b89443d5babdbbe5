# The promise check with a judge that knows thirds

A model that had written none of the code checked commits cd9029cf (333 jobs) and 4721ac24 (216 jobs), with fresh seeds, on three busy cores.
Hosts were network namespaces. Clients recorded what they pushed, pulled, committed and were told, and a judge held that against the promises.

## The judge

A cut excuses a name only for the time in which no third reached both ends, and a paused third counts. Nothing excuses `broken_link`.
A stall of over 7.5 s while all hosts have a way to each other is a finding. A failure is demanded only for a cut that nobody can bridge.
All 39 planted errors were noticed, and the 4 clean runs passed.

## Faults

The 549 jobs had 2 to 8 hosts and 6,092 faults, and made 98,149 epochs, 20,515 commits and 1,737 restores. 157 directories were resumed by a new job.
90 jobs had the default timeout, 26 of them with the 8 s rule, and the rest one of 4 s. 84 were in Python, with two named stores side by side.
New mixes cut a path in a commit or a restore, reset connections beside a pause, and kill processes beside a path that nobody can bridge.

**No item, outcome or restored value was wrong, and no commit was lost within its copies.** 21 jobs were flagged:

| Finding | Jobs | Whose |
|---|---|---|
| The chosen end of a dead path cost another live host, or the job. See below. | 3 | The product's. Only one was repeated. |
| A phase failed with "was to drop a host, which stays after all", under the 8 s rule, after a whole cut healed beside a paused agent. | 2 | The product's. It resembles bug 1780, but needs no detour. |
| A commit was gone after deaths beside a path that nobody could bridge. More hosts were lost than there were copies. | 11 | Likely nobody's. 9 had parity, and 2 had one host left. The one control run, which lost the other end, lost the commit too. |
| Two ties, a reboot that ended its own cut, a SIGTERM behind a cut, and `--resume` before any commit | 5 | The judge's or the driver's |

Thirty Python jobs of 1 to 4 processes, each killed whole and followed by one with `--resume=N`, restored every confirmed phase of both stores.

### A detour never forms on a slow network

Of four hosts at the default timeout, the path between two dies. No epoch ends until it heals, and nothing fails or is logged.

| Round trip | 40 ms | 100 ms | 200 ms | 300 ms | 400 ms |
|---|---|---|---|---|---|
| Longest stall | 2.4 s | 3.9 s | 5.5 s | Not measured; work went on | All of the cut's 80 s |

The manual promises no harm while a round trip takes at most a quarter of the timeout. The cause was not traced.

### The chosen end counts on a third that is about to go

Of five hosts, 0 is cut from 1 and 2, and 1 from 3 and 4. The processes of 2 and 3 die. Relay names 0, in 6 runs of 8.
Only 2 could bridge 1 and 4, and it has no seat in the next generation, so one of those is named too. Naming 1 leaves 0 and 4, which reach each other.
Without a directory the commit is lost either way.

## The simulators

Of 18,600 fresh seeds of `relay-sim` at cd9029cf, in twelve modes, two broke a rule. Of 900 seeds of `relay-state-sim`, none did.

| Options | Rule |
|---|---|
| `--round-trip 0.1 --seed 18933031100000469` | Two processes give up on a link that works. After one dead path, links take 200 connections each in 110 s. It may be the stall above. |
| `--silent-cuts --seed 13571001830000264` | Two ranks are told 1 s late, after a split, a crash and a frozen machine. |
