# Where do the copies of a commit go? Two of them, within small groups of far-apart nodes

**The problem.** At default settings a job was told `the committed state is gone` after two hosts left, after two single processes died together, and after
a second died during the restore. There was one copy, and each node's 16 shards went to the 16 nodes that follow it. That was meant to let many serve a loss,
but it makes every near pair fatal: in a job of up to 33 nodes, any two. Neighbours in rank order also share racks.

**What decides survival** is how many different sets of nodes hold all copies of some shard. 20 random losses among 1,000 contain a given three
with a chance of 20·19·18 / (1000·999·998) = 6.9 in a million.

| Placement | Fatal sets among 1,000 nodes | 20 at random | 20 in a row |
|---|---|---|---|
| One copy, on the next 16 nodes | 16,000 pairs | nearly always (calculated) | always |
| Two copies, on the next 32 nodes | 16,000 triples | 10% (calculated) | always |
| Two copies, groups of three neighbours | 333 | 0.2% (calculated) | always |
| **Two copies, groups of three that are a third of the job apart** | 336 | 21 of 10,000 draws | 0 of 1,000 |
| The same, with every seventh node smaller | 592 | 43 of 10,000 | 0 of 1,000 |

The draws are those of `Placement.TwentyNodesOfAThousandRarelyTakeAShardAlong`. So the second copy alone gains any two nodes, the groups gain the random
draws, and the distance gains the racks. An erasure code would need less memory, and was not built.

**Uneven nodes.** In a group of exactly three, each node holds all of the other two. A node that is down to one process would hold 32 parts. So only nodes within a factor
of two in size form groups. A size that less than a tenth of the nodes have forms none, since three such neighbours would be a fatal set in one rack.

- My first try made those odd nodes extra members of a group. With one copy, a lone process among nodes of 16 then held more than the 18 shards that an older test allows.
  Now they only give copies.
- I then gave them to the first groups, which also have the nodes that the division leaves over. Node 0, the last node but one and an odd node near them made a set that 12 of 1,000
  rows of 20 contained. They now go to the last groups.

**Too few nodes.** A job of two nodes made one copy, so one process on each could take a part along. The remaining copies now go to other processes, first on the origin's own node, which costs no traffic.

**Cost.** Memory is 3 times the packed state, where it was 2, and twice that during a commit. These are eight hosts of two processes, as network namespaces on links of 50 Mbit/s,
so the links are the limit. The two sides ran at the same time, three times, on four cores of a busy machine.

| Calm run | One copy | Two copies | Traffic |
|---|---|---|---|
| `relay-bench --resume --items 3300000`, bba8e21 against this | 20.94, 21.18, 20.18 s | 20.57, 20.13, 20.59 s | 765 to 783 MB, 2.4% more |
| Four resumable phases of 13.2 million updates, into a table of 8 MiB | 19.2, 19.6, 19.7 s | 21.6, 20.8, 20.6 s | 792 to 836 MB, 5.6% more |

A lost node's shards are now dealt out by the two others of its group, half each, where 16 nodes shared that. Its effect on a large restore was not measured.

**Where the second copy hurts.** 100 phases, each of only a million updates into that table, with a process killed and restarted every 2 s. With one copy the job ends after 106 s.
With two, a phase takes 0.71 s, half of it for the commit, and a loss takes 1.07 s: 0.35 to be settled, and the rest to regroup, deal out and copy everything again. Only one commit then fits between two kills.
After 120 s a host has used up its ten restarts, the regroup waits 10 s for a replacement that never comes, five more hosts are struck meanwhile, and the commit is gone, as the job is told.
With `RELAY_REPLACEMENT_WAIT_S=0.5` it ends rightly after 199 s. The cure is a restore that moves only what was lost, and a regroup that waits for nobody. Neither is built.

**Damaged files.** A job that has restored from a directory and not yet committed needs every file once it has lost more than its copies. Keeping the shards as they were read would close that,
at one more copy in every restarted job. It takes three nodes of one group and a damaged file at once, so the page states it as a loss beyond the copies.
