# The promise check with detours

A model that had written none of the code checked commit eaaabef5, with fresh seeds, on eight cores of a very busy machine.
Hosts were network namespaces. Clients recorded what they pushed, pulled, committed and were told, and a judge held that against the promises.

## The judge

All 45 planted errors were noticed, and the 6 clean runs passed. Two things had changed with the contract, and neither is an excuse:

- A failure is demanded only for a cut that no host can bridge. For any other, a name or a stall of over 6 s is now a finding. Plants show all three.
- The plant in which one host's dead links cost two hosts uses a whole cut, since one dead path now fails nothing. It is still noticed.

## Faults

| Commit | Jobs | Faults | Wrong items, outcomes or restores | Jobs flagged |
|---|---|---|---|---|
| Five earlier ones of this work, run by another model | 472 | About 3,975 | None, and no lost commit | 21, for healthy hosts named, late news, stalls or a needless failure |
| eaaabef5 | 315 | 3,257 | None, but one commit was lost by choice | 14 |

Of the 315, 240 had a timeout of 4 s and 75 the default, 9 of those with the 8 s rule and 6 with a pause limit. They had 2 to 8 hosts, and made
101,472 epochs, 19,626 commits and 670 restores. There was no hang and no crash. 34 ended early. By their plans, the faults had taken the quorum, every process, or more hosts than the copies cover.

| Finding | Jobs | Whose |
|---|---|---|
| **A commit was lost by the choice of a dead path's end.** See below. | 1 | The product's |
| **A healthy host was named** when 5 of its 7 paths dropped large packets, although two hosts could bridge them. It repeated in 2 runs of 2 at a timeout of 4 s. At the default, 2 runs only stalled, for 11 and 16 s. | 2 | The product's |
| **A healthy host was named** at a timeout of 4 s: one whose agent was paused while 5% of its packets became resets, and one beside a host with many damaged packets. The first did not repeat in 3 runs. The second is bug 163. | 2 | The product's |
| Paths that drop large packets stalled the job for 9 to 12 s, against a floor of 6 s. | 5 | The product's, on a busy machine |
| A crash was told after 20 s, when two more of five hosts had rebooted and not yet timed out. | 1 | Late, but no quorum was left to tell it |
| A reboot stalled the job until the timeout of 30 s. | 3 | The judge's: it takes a reboot for a path that can be bridged. It was left as it is. |

### The commit that was lost by choice

No host can bridge the path between hosts 1 and 2, and processes die on other hosts before it times out. One ruling names the dead and one end,
and takes host 2 although that holds the last copy of their parts. The program is told that the commit is gone. Control runs that lose host 1 instead keep it.
More hosts were lost than the copies cover, so P11 holds, but Relay had a choice that would have kept the commit. The deaths are told only with that ruling, up to 20 s late in these runs. It is [bug 1792](../bugs/1792-the-chosen-end-holds-the-last-copy.md).

| Hosts | Copies | Dead paths | Deaths | Lost |
|---|---|---|---|---|
| 4 | 1 | 1 to 0 and 2; 2 to 3 | One process on host 0 | 5 runs of 5, two at the default timeout |
| 6 | 2, the default | 1 to 0, 2 and 4; 2 to 3 and 5 | All processes on hosts 0 and 4 | 3 runs of 3, one at the default timeout |

## The last fixes

| Case | At eaaabef5 |
|---|---|
| Hosts that share kernels, in three shapes | Each holds 2.8 to 3.3 times its own part. One had held 12 or 13. |
| A second job of one process uses the first job's `Checkpoints` | Refused, with and without a directory |
| A body makes a second `State` on the same `Checkpoints` | Refused, with and without a kill |
| `relay-kmer count --updates --resume` under `--checkpoint-dir` | Counts rightly, and leaves the directory alone |
| A tree link ran out of credit after a cut | The job went on after 8 cuts of 8. |
| A dead link between two forwarders that had voted early | The epoch fails within 8 s at a timeout of 3 s, in 3 runs of 3. It had hung. |
| A reset every 1.5 s while the peer computes | `done`, in 2 runs of 2 |
| Every call to a paused process is reset within a second | It still fails the epoch (bug 163). |

## Real reads

`relay-kmer` counted the 100,000 reads of Debian's `gasic-examples` with 6 processes on 3 emulated nodes, at k = 21 and 31. In each of four runs a process was killed:
while reading, counting or publishing, and while reading under `--updates --resume`. Every histogram was byte for byte Jellyfish's.
