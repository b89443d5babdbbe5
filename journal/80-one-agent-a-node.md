# Who decides what has failed: every process by gossip, or one agent a node by consensus?

## The problem

Survivors must get one exact list within a second of a crash, or soon after the timeout of a cut. A paused process must never be
on it, and must not hold it back. The first design did that for every ordinary fault, and its last form is commit 4b6c096. But it
had two known hangs, 14 marked limits in 1,860 words, three regimes by the job's size, and 9,200 lines. It had taken 94 of 143
commits to the library, and each cure had needed a new mechanism.

## The first design, and the wrong guess

Every process watched a dozen others, and gossiped a state that only grew. Lists were drawn on timers and merged. We had
rejected a leader because it might be paused, and Paxos because a minority needs its list too.

| What went wrong | What we added |
|---|---|
| Most of a job died, and some of the dead had been watched only by the dead | *Witnesses*: rules for when a refused call proves an exit |
| A firewall then passed for a crash, and both sides went on, in 60 of 60 runs | *Tethers* between all pairs, up to 256 processes, and *disowning* |
| A restarted host's new processes took old ports, and 62 machines waited for ever | Inquiries, and a newcomer's word. A silent stranger still hung the job |
| Ends of a dead link woke their neighbours with different lists | *Hearsay*, a second roll call, and waiting for sleepers |
| Splits healed just as they timed out | Rules for whose list to believe, three times over |
| A split of 4,096 processes was told 73 s late | Slower gossip and fewer speakers, above 256 processes |
| 16,384 processes drowned in their own probes: 6.1 million retransmissions on one machine | Hesitation, above 256 nodes |

**The wrong guess was that each of these was the last corner.** We were asking for four things that no protocol can give together:
never to name a healthy process, though a dead link has two healthy ends; one list for every side without waiting for the paused, which is
consensus without a quorum; never to hang, while waiting for ever for whatever might be paused; and a leaver that is never named and never waits.
Three choices made it worse. Members were processes, though networks fail by node. Exits were inferred from afar, and fed the quorum.
And there was no step at which anything was decided.

One finding of that design stands. Paused and lost processes are both silent, but their kernels differ. With a limit of 5 s:

| Connection | Fault | Result |
|---|---|---|
| idle, keepalive | SIGSTOP; SIGKILL; a cut | stays up; closes at once; fails at 4.9 s |
| full window, `TCP_USER_TIMEOUT` | SIGSTOP | fails at 4.8 s: a false loss |
| full window, keepalive alone | a cut | still up after 14 s: a missed loss |

## The options

| Option | |
|---|---|
| Keep the processes as members, under [weaker promises](../docs/guarantees.md#limits-on-failures) | The fallback. It deletes about 1,100 lines, and keeps the three regimes. |
| Agents with heartbeats, as in torchelastic | Heartbeats name a frozen node. |
| Rapid | It ignores a lone dead link, which stalls a conveyor. |
| Raft among a few nodes | Pausing two nodes of 256 could stop all news. |
| **One agent a node, a full mesh that the kernels watch, and Paxos among all** | [The architecture](../docs/architecture.md#failures) describes it. |

Two trials came first (922b63a), either of which could have sent us to the fallback.

**An agent beside the processes** outlived its starter in 48 of 48 runs under Slurm, Open MPI and MPICH. All three wait for it if it keeps
their streams. Slurm may kill it when the node's last task ends, so under Slurm it leaves at once instead of staying to vote. No search finds
its file for a static library, a wheel and a moved prefix alike, so the library carries it as data (0.75 MB) and runs it from memory.

**The bare mesh** had no false loss on 64 one-core machines under the main job, where the longest silence was 3.6 s.

| Mesh sized as | Million updates a second, six runs | Packets a node | Idle, of a core |
|---|---|---|---|
| None | 223 to 248; median 234 | 44,600 | |
| 64 nodes | 219 to 239; 1.6% less | 45,500 | |
| 256 nodes | 209 to 237; 1.8% less | 48,000 | 1.2% |
| 1,000 nodes | 221 to 233; 2.9% less | 56,800 | 3.8% |

A difference has an error of about 2%, so the limit of 2% is neither shown nor refuted. **Keepalive alone failed where the mesh was dense.**
Probes leave in bursts, and a full queue drops the same ones each time: 1,000 nodes on one kernel had 21,037 false losses, and 16,128 sockets
a machine lost 28%. So a peer that is overdue gets a ping, which TCP retries. With that, 1,000 real agents on one kernel had none, in two runs of under a minute.

## Where we left the plan

| The plan | What was built | Why |
|---|---|---|
| A watch and a control channel for each pair | Each agent writes only to the connection that it dialled | The other is then its watch. No pair has to agree on who calls again. |
| A leader gathers the reports | Reports go to all, and a ballot starts only when there is a value | A ballot then lasts two round trips, and needs no heartbeat. The price is reports that grow with the square of the nodes. |
| A pidfd for each process | Only its socket | Forked children already lose it, and older kernels have no pidfd. |
| Who rules without a quorum is out | Only if a decision contradicts it | Or one paused node and one cut would end a job of four. |
| An agent a node | One a launcher, with a vote for each node that it emulates | Those nodes share its fate. Start many launchers to test the mesh. |

A quorum that shrinks as agents leave is unsafe in plain Paxos: a ballot can finish among those that are left after a later one has had the leavers'
promises. So a farewell carries the acceptor's state. Spin checks that.

**One promise bends.** While most agents are paused, an agent may know that all its processes voted and not whether the epoch was done. If it
asks only those that run, the majority may wake and decide otherwise, since the one that knew can die in between. No protocol can both
answer now and agree later, so it waits.

## What testing found in the new design

The simulator runs the real core over fake sockets. These were found by it, by `relay-chaos`, Spin and the fuzzers, in the first hours.

- A report may be older than a cut, so the next roster held nodes that were already cut off. A ballot's first phase must now reach all that stay (339bc6b).
- Nodes that left because they had been named lowered the quorum for the rest (766b197), and those that left after their ruling were named by slower ones (b0f2ed4).
- The end of a dead link that was to go could rule `failed` without hearing the end that had `done` (8c9a2d8). It now proposes nothing.
- As a cut healed, its smaller side could get the larger to vote itself out (02519ef).
- A link that could not be made blamed the node of a process that had merely died. And the first such link halted the job before the others were known, so the minority could win (84e657a).
- We lengthened the shortest timeouts by a second, to allow for TCP's back-off. A test that cuts for just the timeout refused that, so connections retry steadily instead.

**The consensus was the easy part.** Nearly all the mends were to the question of when the reports may be judged, which still rests on timers.
Those decide only how good a list is, and how soon it comes. Agreement does not depend on them.

## What it cost and gained

| | Before (4b6c096) | Now | Target |
|---|---|---|---|
| Known hangs | 2 | 0 | 0 |
| Limits on failures in the documents | 1,860 words | about 300 | 300 |
| Regimes by the job's size | 3 | 1 | 1 |
| Lines in job, agent, membership and start-up | 9,200 | 7,900 | 6,500: **missed** |
| All told of a crash; of a cut, beyond the timeout | 0.3 s; up to 2 s | medians of 0.32 s; 0.25 s | no worse |
| Million updates a second at 256 x 16, emulated, in turn | 351, 360, 375 | 378, 403, 389 | no slower |
| ... at 16 x 16; 64 launchers x 16; 1 x 32 (billions) | 567, 555, 599; 473, 487, 478; 2.59, 2.55, 2.68 | 556, 597, 596; 475, 503, 495; 2.67, 2.73, 2.74 | |
| 256 launchers x 16 on 64 machines: start-up; told of a kill; working again after | | 1.2 s; 0.4 s; 0.8 s | |
| 1,024 launchers x 16 on 64 machines: start-up | 11 to 18 s | 17 s; 28 s | 5 s: **missed** |
| ... told of a kill under load; working again after | 2.6 s; 28 s | **28 s, 15 s**; 10 s, 18 s | no worse; 5 s: **missed** |

**At 1,024 agents on 64 machines the news is far slower than before.** Each round of reports is a million messages, 16,000 a machine, through
tunnels that the job has already filled. We guessed that lateness was feeding on itself, as late peers bring more reports and calls, and scaled it with
the timeout (a936265). The second run, on other machines, took 15 s. These are single runs, and the second did not end within its limit of 100 s.
With 1,000 agents on one kernel the news takes 5 s. Reports that go only to a leader, as first planned, are the design to try next. At 256 agents there is no need.

**The simulator is not yet clean.** Of 828,125 fresh seeds at 814d662, a tenth of them above 256 processes, 93 broke a rule. None broke P1, P2, P3 or P6,
or made two generations. In 79 the pause limit struck late, which is mended (f90db2a). The other 14 had late news, two lists or a needless refusal, mostly beside a paused
agent or a split that healed at the timeout. `relay-sim --seed 3100470708`, and 3100769360, 3100372834, 3100368143, 3100345158 and 3100077029, showed one of each kind.
