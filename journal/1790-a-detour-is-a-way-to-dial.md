# How do two hosts get round a dead path? A third passes their bytes on

## The problem

On 1,000 real machines, 27 once had dead paths, and which ones changed over minutes. Each dead path stopped the job for the timeout and
cost a healthy host. Three at once lost the commit in memory, although nothing had died.

## The options

None of the losers was built, so they have no figures.

| Option | Why not, or why |
|---|---|
| Choose another grid that avoids the path | Every process would have to agree on it, and items on the old and the new route could overtake each other. It takes a regroup. |
| Have a third process forward blocks as an extra hop | That needs buffers and credit in its conveyor, so the memory bound would depend on faults. It also stands still while that program computes. |
| A third host's agent joins two TCP connections | Chosen for links. The ends shake hands as ever, and the grid, the order and the credit stay. It is only another way to [dial again](1760-how-a-link-gets-its-next-connection.md). |
| The same pipe for the agents' mesh | The failure detector reads the kernel's acknowledgements in a dozen places, and on a pipe each would speak of the third. The simulator could not run it either. So agents [forward messages](1770-agents-go-round-a-dead-path.md) instead. |

## The pipe

- It runs in a thread of its own, which is started for the first detour. Each turn of the agent's loop visits every process and every
  peer, and bulk traffic there would delay the failure detector.
- The caller names a member, and never an address. So a holder of the secret can reach only what is in the third's roster.
- The third answers only once it has a connection to the target. A call that rings is then with a paused third, and one that is mute after the
  answer is with a paused target.
- The third resets both legs if one is silent for 4 s, since each end's kernel sees only its own. A paused end still acknowledges.
- Detours take at most a quarter of the agent's descriptors, and 64 KiB each besides the kernel's buffers. That is the agent's memory, and not in a conveyor's bound.

## What the models showed

`tests/model/resumption.pml` was written before the code. It passes with two faults, and shows five rules to be needed:

| Without the rule | What happens |
|---|---|
| The kernel's acknowledgement frees nothing | The peer asks for a block that is gone. |
| An end reads no older connection once it has sent its total | A block arrives twice. |
| The higher number wins, and not the later arrival | A stale total asks for a block that is gone. |
| Taking a connection does not give up one's own higher call | Two calls that cross end each other, again and again. The first design lacked this rule. |
| Either end may dial | A fault that only the other end notices is never mended. |

`tests/model/naming.pml` has the rule for complaints. A third may pass on only what its own kernel has seen, or two agents keep a dead host alive
for each other.

**One case can't have both promises.** If a paused host alone reaches a peer, and the running hosts do not, that looks exactly like the peer's
death beside a pause. To wait would let any paused launcher hold back the news of every dead host, which the model shows as `any_pause_waited_for`.
So that peer is named, which is open as bug 1771. The job waits where the peer is known to live, where no running third could be asked,
and where the running hosts are no quorum.

## On separate machines

The question: namespaces share one kernel and one clock. Does a job on separate machines get through the partition of one pair, with no regroup and the right answer?
Four machines are the fewest that leave a choice of thirds.

It does. These are single runs of `relay-bench --items 2000000 --check-order` at default settings, with two processes on each of four virtual machines of two cores.
Their traffic passes through tunnels that use those cores. Every run was verified, and none regrouped.

| Fault | Epochs | An epoch, ms |
|---|---|---|
| None | 40 | 351 |
| Rank 0's machine and another are partitioned from 8 s on, for the remaining 45 s | 120 | 438 |
| The same two are partitioned before the job starts, with the rendezvous on a third | 10 | 410 |
