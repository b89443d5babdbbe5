# Reports go through a leader, and their author stays responsible

## The problem

At an alarm each agent sent its report to every other, and again when it was ready to regroup. That is two million messages among 1,000,
and news of a kill [took 15 to 28 s among 1,024](80-one-agent-a-node.md). The aim was 50,000, with the same consensus, one list, and
no news held back by a paused agent.

## The options

Only the last was built.

| Option | |
|---|---|
| Only the leader holds the reports, and judges | Every agent uses them: to know that it has no quorum, who has left, and whether its vote is needed. Each of those rules would need a message of its own, and a successor would have to gather them all again. |
| A leader and two deputies all pass on everything | Three times the messages, and it still fails if all three are paused. |
| The digest is its own receipt, and an agent that lacks news asks for it | A leader that is paused half way through a round has satisfied some authors and not reached some readers, who can't know. Each cure needed another rule for when to ask. |
| **A leader passes on digests, and gives receipts once the kernels have them** | Every agent still gets every report, so the rules that judge them are unchanged. |

The invariant is that **a receipt means that every kernel has the report, but for those that it lists, whom the author tells itself.** Without a
receipt the author asks two deputies, and then broadcasts. Any agent forwards when asked, so nobody elects a leader. Authors
choose the lowest that answers, or the one that they last saw at work. Equal reports share an entry of the digest, and after a kill nearly all are equal.

Broadcast had done three more things, which are easy to miss:

- **It ordered messages.** A report came before its author's proposal or vote. Now it is sent just before those, to anyone who may lack it.
- **Its acknowledgements were the answers since the alarm** that make a list whole. A leader's receipt now stands in for them. So a link
  between two other agents that died just before a crash may cost a regroup of its own.
- **It carried the signs of life of an agent with doubts.** That now repeats its report, and the others wait longer by the detour.

## What it gains

Messages of all kinds in the simulator, from the alarm until the last agent is in the next generation, at a timeout of 30 s:

| | Broadcast | Through a leader |
|---|---|---|
| The lowest of 1,000 launchers is killed (`--story kill-among-1000 --seed 1`) | B1000 | L1000 |
| The same among 200 | 81,025 | L200 |
| One of 200 is killed, and the leader is paused for 4 s | | P200 |
| The host of one of 100 loses power | 21,225 | 2,413 |

With 250 real launchers on four cores of a busy machine, and a timeout of 600 s so that no probes are counted, a kill and its regroup took
264,154 TCP segments at bba8e21, and 15,322 now. The last was told after 2.1 s and 0.6 s. At the default timeout, that was 1.05 s and 0.69 s.
These are single runs. It has not run on real machines.

## What failed, and wrong guesses

- **We guessed that any complaint would need broadcast,** since the rules for dead links assume that reports come at first hand. The first
  version did that, and so a dead host cost as much as before. The simulator passed as well without it. Now only an agent that is accused, or
  can't reach a quorum, broadcasts.
- A leader that woke from a pause gave late receipts. Its authors took it for their carrier, found that they had passed it over, and all
  submitted again: 10,701 messages among 200, for 9,858.
- Rounds at a fixed interval cost a message an agent for as long as processes trickle into `regroup()`. They now grow further apart, up to half a second among 1,000.

Up to 32 agents still broadcast, which is two hops quicker and costs little. The code is needed anyway, as the last resort.
`relay-sim --most-to-broadcast 0` puts small jobs, with all their faults, through a leader. SWEEPS

## What is left

1. Measure it on 1,000 machines under load. A leader has 1 s there to show that it is at work. If it is slower, authors fall back to broadcast, which is no worse than before.
2. A regroup into which processes trickle for over 15 s passes 50,000 messages among 1,000. Only proposers need to know who is ready.
3. Farewells still go to all. So do the questions of `PauseMonitor`, from an agent whose next one has no process that is calling Relay.
