# Gossip at scale: fewer speakers, and no search while the roll call grows

## The problem

[40-scale.md](40-scale.md) left a split of 4,096 processes, emulated as 256 nodes on 32 cores, told up
to 73 s after the timeout and never regrouped. Its profile was flat. Reading the code for what grows with
the job gave four causes, and the first runs a fifth.

1. **Every connection carried every change.** A node of 16 has 96 control connections to other nodes, and
   each was told every 10 ms.
2. **A slow roll call made more connections.** Half a second after the last news, everyone within 64 ranks
   of a missing one began to call it, and each call became one more connection to gossip on.
3. **A regroup sent the whole roster on every connection**: 727 KB at 16,000 processes.
4. **Each step worked through every complaint several times.**
5. **A minority could not be refused.** The first to be refused left. That was news, so the roll call began
   again, and the next few were refused some tenths of a second later. With the other four mended, 17 of 496
   processes were still waiting 43 s after the timeout. We had put the unfinished regroup down to CPU alone.

## What was done

Jobs of up to 256 processes keep their timing. In larger ones, times stretch by 1 + log2(size / 256) / 2,
which is 3 at 4,096 and 4 at 16,384.

- Three processes speak for each node. Their connections, and those within a node, are told every 10 ms,
  stretched. The rest get the first news at once, and then a word every 250 ms, stretched. So every
  connection still gets the latest gossip, and paused speakers cost only time.
- Nobody is told what it has just said.
- Nobody is sought until the roll call has stood still for 120 ms, stretched. Accused nodes are not named
  before such a lull either, or a slow roll call would condemn healthy ones.
- Members of the last generation are told who was lost and who is new, and make the roster themselves.
  That is 262 bytes if the last of 16,000 is lost.
- A refusal is gossip too. Whoever hears of one, and has no quorum in its own view, is refused at once.
- What follows from the view is worked out when the view changes. Silent watches share their wake-ups, and
  an unanswered hang-up is looked at ever less often.
- The meeting point says each node's address once: 285 KB to each node at 16,000 processes, not 855 KB.

These were weighed on paper only.

| Option | Why not |
|---|---|
| A tree, or one speaker a node | A crash or a pause breaks it just when it is needed. |
| Pace by measured CPU | A starved thread already sends less, and the simulator could not follow it. |
| Send only what changed | Packets cost more than bytes, and each connection would need its own copy of the state. |

## Numbers

Real processes, 16 to an emulated node, split evenly under traffic, on one machine that others were using.
Each is one run. Times are from the end of the timeout.

| Processes | Cores | Last told | The rest had regrouped and done an epoch | Last of the minority refused |
|---|---|---|---|---|
| 4,096, before | 32 | 73 s | never | |
| 4,096 | 32 | 2.0 s | 1.4 s | 2.0 s |
| 4,096 | 6 | 33 s | 37 s | 27 s |
| 9,984 | 32 | nobody by 48 s, nor in a second run by 22 s | | |

The checker found every promise kept in both finished runs. In the first, the control threads took about
17 core-seconds around the timeout, or 66 ms a node.

**The 9,984 are a miss, and not explained.** They finished their first epoch after 18 and 34 s, so start-up
does end. Compilers and tests had a large share of the machine both times. The run on 6 cores suggests
that 30 or 40 nodes a core is simply too many, but only real machines can show that. Later, 16,384 processes on 64
machines met [a storm of probes](44-a-storm-of-probes.md), and came through a split once that was mended. The 9,984 were
not run again, so we don't know whether they had met the same.

In the simulator, which charges nothing for CPU:

| Run | Gossips across nodes | All told within |
|---|---|---|
| Split of 4,096, with a small job's tempo | 242,430 | |
| Split of 4,096 | 91,739, or 358 a node | the timeout plus 1.3 s |
| Split of 16,384 | 313,854, or 306 a node | the timeout plus 1.5 s |
| Crash among 16,384 | 169,427, or 165 a node | 0.43 s |

On the final code the split of 16,384 keeps every promise, the timeout plus 2 s included, and takes the
simulator 7 min 42 s. So do six splits of 4,096, and 600 mixed runs of 272 to 512 processes.

Each pair of nodes still needs a link and a watch, so a node's connections at start-up and its keepalive
grow with the number of nodes. That was not changed.

## What fresh seeds found

Six seeds in 180,000 broke a promise. All six do so on the code from before this work.

- Two were one bug, now fixed. A process paused before its first call woke into a short cut, and counted its
  own pause as the other hosts' silence.
- A process objects to a refusal, and is paused before it sees the connection close. The news of the crash
  then waits for the timeout (2254489892). Now a stated limit.
- A crash and a firewall, both in the first instant of a new generation, get healthy processes named
  (2851343640). A later seed of this kind is fixed.
- A process that names itself for a dead link hands on a list that no second roll call has confirmed, and
  that lacks a process that crashed during the cut (2254510203, on the older code only). Fixed.
- The checker seemed to hold a list against a cut that began after the list was drawn (2254506661). The
  list was wrong all the same, for farewells lost to a firewall. Fixed.

[19-what-fresh-seeds-found.md](19-what-fresh-seeds-found.md) has the fixes, and what is still open.
