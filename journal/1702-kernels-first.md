# Copies go to other kernels first, and to other host names second

**The problem.** Copies went by host name. Pods have names of their own, so three pods of one machine could hold every copy of a part, and its loss took the commit along
although four of seven hosts were left. The boot id shows a kernel, but clones of one snapshot share it too, and nothing tells them from pods.

| Option | Why not, or why |
|---|---|
| A node is a kernel | A job of clones would be one node. A job of 1,000 clones and two other machines would put all copies on those two. |
| Stay with host names, and swap holders that share a kernel | Copies, stripes and repair would each need it, and the small groups of [entry 95](95-where-copies-go.md) would go. |
| **Two levels** | Placement and repair had two already: hosts, and launchers where those run out. They now get kernels and hosts instead, whenever those differ. |

A kernel that has over half of the launchers is not taken as one machine, and its hosts count singly. The job could not regroup after its loss anyway. That leaves a job
of clones exactly as it was, also beside a few other machines.

**What failed.** At first each machine was a node by itself. With kernels of 6, 6 and 1 hosts, the single host then held a copy of everything: 13 S, where it had held 1.3 S.
So small machines are now pooled, until no pool has under two thirds of another, and that shape holds 2.8 to 3.3 S. A commit outlives any one machine, and `copies` of them where they are about equal.

Either way, the holders of a part are on `copies` + 1 distinct hosts if the job has that many. So the budget of losses, which counts hosts, stays true.

**Cost.** Parity needs `copies` + 2 machines. A job on two or three kernels of about one size gets full copies, however many pods or clones it has, and so 3 S in place of as little as 1.2 S.
We chose the commit over the memory.

**Tests.** `Placement` in the unit tests, and `launcher.test_copies_by_machine`, which gives launchers boot ids of their own.
