# Starting without the bad hosts

## The problem

On 1,000 real machines the job did not start, in 60 s or in 130. A plain script then dialled every pair: 0.56% of the calls failed, and each involved one of 27 machines.
Each agent told the rendezvous only whether it had reached all the others, so the error blamed 790 hosts, and gave a healthy one as the example.

## The design

Each agent now says which peers it has not reached. The rendezvous gives those links to the function that picks the ends of dead links in a running job.
The answer is the error by default, and with `--min-nodes` it is whom the job starts without.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who decides | The rendezvous. It has a channel to every host, and a start has that single point of failure anyway. | Forming the job and letting generation 0 fail. That takes the 30 s timeout, shows programs a failure before any work, and needs consensus on a mesh that never stood. |
| How long to wait for the rest | Until no more hosts have become ready for a quarter of the start-up timeout. | The whole timeout: 1,000 machines must start within a minute, and absent hosts and dead links are two waits. Counting any newly opened link as progress: a lossy host that gains a peer now and then would use up the whole timeout. |
| Ranks of a host that never came | Kept for it, as many as node rank 0 has. | Closing the gap. Launch ranks would then depend on who was late, and the host could not come in later with `--rejoin`. |
| A bad rendezvous host | The start fails and names it. | Leaving it out, since launch rank 0 has the standard input and the way back in. Leaving out its healthy peers, since that is not the fewest. |
| Who is missing | `missing_ranks()`, worked out from the roster's launch ranks. | A new field of the roster, which every generation would have to carry. |
| Over half, under `srun` | Over half of the hosts that came, and of all ranks. | The launcher's variables don't say how many hosts there are. |
| `relay-kmer` | Refuses unless all processes see the very same files. | Trusting copies. A host with another copy, or another expansion of `*.fq`, is an error when it is there, and would go unnoticed when it is not. |

A name still starts one job. Any two sets of over half the hosts share one, which has the record; a host that is told that it is left out writes the record too;
and no short job forms while a survivor of another has a seat.

## The pace

An agent has at most 32 calls unanswered, goes round the directory from its own place, and stops counting a call after half a second.
So the pace is that of the answers, and at least 64 calls a second.

**It gained nothing that one machine can show.** 300 launchers of one process on loopback and four cores, beside a load of about 200, in turn:

| | Seconds until all had joined | Segments sent again |
|---|---|---|
| All at once | 6.2, 6.3, 8.6 | 748, 1,247, 468 |
| Paced | 5.9, 6.9, 7.7 | 441, 332, 1,048 |

It costs nothing either. Whether two million calls at once caused the bad links, or only met them, is still a question for real machines.

## Rehearsals

`tests/launcher/rehearse_start.py`, single runs on four cores of a busy machine, with the default timeouts. Each job finished in generation 0.

| Namespaces | Bad hosts, and their share of dead links | Left out | Seconds |
|---|---|---|---|
| 48 | 3, 10% | Exactly those | 16.1 |
| 48 | 3, 10%, other links every 2 s | Nobody: each pair opened at some time | 12.3 |
| 48 | 3, 30%, other links every 10 s | Exactly those | 30.3, rounded up to a change |
| 250 | 8, 10%; two could not reach the rendezvous | Exactly those | 37.2, with both waits |
| 250 | 8, 10% | Exactly those | 40.8, rounded up to a change |

## Traps

- Many launchers time out at almost the same moment. The first `GivingUp` now places the nodes, and the others cross with the placement. They would have ended the second round at once,
  so one counts there only from an agent that has sent its address.
- Agents must forget the hosts that were left out, or each waits at the end of the job to say farewell to a peer that it can't reach.
- The blame of a running job prefers the end that has not complained. Here that cost the rendezvous host for one dead link, until each link was given to both ends.
- `list_named()` cuts a list at 32 runs, and 50 hosts may be missing.

## What is left

1. Run it on 1,000 machines. The cover is greedy: it was exact for 27 bad hosts among 1,000 in a unit test, but is not proven least.
2. A pair counts as good once it has opened. One that dies during the wait costs a timeout and a regroup after the start. Agents could report peers that have gone late since.
3. If agents come to watch only a few peers, they must still try every pair once, or dead pairs show only when a conveyor is made.
4. Other launchers were tried by setting their variables, on namespaces. Real Slurm and MPI were not, with `RELAY_MIN_NODES`.
