# What does a leaver do when nobody takes over? It stays, and its agent counts the tries

**The problem.** [A notice](190-notice.md) was final: the host lost its vote at once, and its processes left whatever came of the hand-over. Bugs 830 to 833 each lost all commits that way, or nearly.

**The rule.** A process on notice regroups like any other, and makes one try at the start of the new generation. Unless that is done, it goes on there with the rest, and tells its agent.
The agent fails the generation again a second later. After five tries, or with no heir in sight, it calls an order off, or has the launcher pass SIGTERM on.

| Question | Options, all weighed by reading | Choice |
|---|---|---|
| Who retries? | A loop in the process, as in `leave()`, would have a limit of its own, and could go on regrouping after the others had given up. | The agent. All processes take the same path through `run_with_recovery`. |
| Which tries count? | Leaving out those that a loss interrupts would never end with an heir that the kernel kills for its memory each time. | All but interims, and [each new host's first](bugs/1500-heirs-use-up-the-tries.md). |
| How does a spare get in when no seat is free? | A regroup of its own first costs one more generation. Always giving it a leaver's seat would show every program more ranks than it was launched with. | It gets a leaver's seat only if no member stays. |
| SIGTERM to one host, and an order to the only other? | Each sees no heir, so both could give up, and the signal would kill a holder needlessly. | Reports say who may stay. The signal waits for the order to be called off. |

**The price.** The earlier entry rejected votes for leavers because most hosts may be killed together when their time runs out. That is now a loss of the quorum.
Taking the vote early made a single loss fatal during every drain of a small job, which is far more common.
