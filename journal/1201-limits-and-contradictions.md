# Which of the manual's limits are bugs?

An independent reading of the manual at 40e7e104 listed 21 places where it promised less than the brief, and 13 where it contradicted itself.
The numbers are that reading's own, and not those of [the earlier list](82-where-the-documents-promise-less.md).

**The rule.** A limit is a bug unless it is the user's own choice, another program's doing, or shown to be impossible.
An impossible one still keeps [its row and its case](../tests/known_bugs/README.md). [The index](bugs/README.md) says which of the bugs below are open.

| | The limit | Verdict |
|---|---|---|
| D1 | Two threads in a plain conveyor lose items. | A bug. It is now `misuse`. |
| D2 | A paused host is named. | With reset connections and no signing, impossible (69). With full queues, a bug (200). |
| D3 | A pause gives `overflow` or `broken_link`. | Bugs (249, 268). A frozen virtual machine sends nothing, exactly as a dead one, so that part is impossible. |
| D4 | A paused agent holds back news. | Bugs (76, 77, 185). An outcome that it alone may know can't be told: the others hear the same whether or not it saw `done`. |
| D5 | A later loss is only in the next list. Sides have different lists. | Impossible: a process can die after any list is drawn, and each side of a split can only name the other. |
| D6 | An evicted host names leavers. Rare overlaps go wrong. | Bugs (211, and [260](260-who-is-owed-a-farewell.md)). |
| D7 | Healthy hosts are named. | A dead link must cost an end, and lost packets look like a cut (352). The pause limits and the namespaces are bugs (442, 463, 58). |
| D8 | A cut shorter than the timeout costs a host. | The default of 8 s was a bug (950), and `--short-timeout` is the user's choice. The exact boundary is impossible (190). |
| D9 | A bad path names nobody. Congestion breaks links. | Bugs (72, 234, 64, 163). A first silent connection rightly names nobody, since nobody is lost. |
| D10 | News is late, or packets are forged. | Bugs (142, 235, 560, and the replays of 70). Without signing, forged packets are the same bytes as true ones (70). |
| D11 | Two hosts can't outlive the first. A vote is lost. | The first is impossible, since its death looks like a cut, and `allow_minority` is the user's choice. The rest are bugs (63, 218). |
| D12 | Open MPI and MPICH end the survivors, and `srun --no-kill` exits with 0. | Those programs' doing. |
| D13 | A commit is gone. | Beyond `copies`, and with `may_start_afresh`, the user's choice. With newcomers, and with a leaver that finds no room, bugs. What is left is the loss of every holder during the very exchange, when the bytes are nowhere. |
| D14 | A directory loses its commit. | Damage to the only copy, and a disk that goes read-only, are the disk's doing. A second job on one directory is the user's choice. The refusal under Clang is a bug (520). |
| D15 | A newcomer votes before it holds state. | A bug. It now catches up first, and [is on probation](1000-newcomers-are-on-probation.md). Node-local directories are refused before any work. |
| D16 | Wrong answers go unnoticed. | Python's fields and operations were bugs. Nameless jobs (300), and [changed input or meanings](1030-a-name-for-each-store.md), make the same calls as right runs. Formats 1 and 2 did not store what would tell. |
| D17 | `relay-kmer` guesses, or loses an input. | The guesses were bugs (25, 722, 931), and so was the drain (910). A cut plain file is another whole file (258). Bytes that only a lost host had, or that were printed, can't be had back (1130). |
| D18 | Hangs are allowed. | Bugs (135, 424, 1120, 45). Different calls look like a slow, right program (38, 56, 171), so the log says who waits. Pinning is UCX's doing. |
| D19 | Items and traffic are late. | Bugs (78, 266, 268). The two minutes before Linux 6.15 are the kernel's retries. |
| D20 | Memory passes its bound. | Bugs (233, 249, 340). Updates that are set aside look like those of a right program (169). RDMA's pools are UCX's doing. |
| D21 | Much has not run. | No fault of the code, but it stays true. [1,000 launchers](1200-launchers-by-the-hundred.md) have now been through a pause and a split, on one machine. |

## The contradictions

| | Which statement is true now |
|---|---|
| Z1 | The claim of no known fault is gone, since it is false. |
| Z2, Z3, Z4, Z8 | The stronger statement is the promise, and the other is a bug: 520; 268 and 69; 352; 63. |
| Z5, Z6, Z7, Z9 | The stronger, by the fixes of 950; 72; 1062; 1037 and 1096. |
| Z10 | Only regroups without progress count. Two pages were out of date. |
| Z11 | The weaker. Relay checks the limit for its own needs, and can't keep UCX from waiting. |
| Z12 | The weaker. [A kill after the last epoch](verification/leads-on-launchers.md) looks like one before the result was written. |
| Z13 | The weaker: a program needs the libraries that it was linked with. |
