# How long does a job wait for a silent host? 8 s if it can do without it, and not at all on an operator's word

**The problem.** A machine that was destroyed among 256 stopped all for 30.8 s, of a phase of 34 s.

**The rule.** Each process tells its agent, in their shared memory, whether it will regroup and how many nodes its commits can spare. That is `copies` when a restore or a commit is done, less the nodes
that each regroup has dropped since. An agent complains of a peer after 8 s if all that are lost or late fit that budget, and the rest are a quorum. `relay evict` passes the same test.
8 s is twice the longest silence that was seen under load on real machines, 3.6 s. Whoever sets `--timeout` gets just that.

| Option | A dead host | A cut of 20 s |
|---|---|---|
| 30 s for all | 2.6 times a calm phase | Costs 20 s |
| **8 s while the job can afford it** | 1.52 times, in one run on a shared machine | Costs the host, unless the job needs it. It can return with `--rejoin` |
| Carry on with the other nodes' share meanwhile | Not built, so not measured | Would cost little |

The last needs senders to set aside, or make again, all that is routed through the silent host. A bounded conveyor can't set it aside, and a resumable phase can't yet go on to its next round with one open.

- **A complaint, not a verdict.** The short timeout uses the ordinary complaint, so one dead link still costs one end. An eviction uses `given_up`, as the pause limit does, and so names even a host that answers.
- **Orders go through a process**, which `relay status` can already find and prove itself to, under any launcher. All evictions go to the lowest host that answers, so that two at once are judged together.
- **In a sparse mesh only the hubs** apply the short timeout, since nobody else sees how many are silent.
- **A late replacement** gets in after the next commit. The alarm is raised as the next epoch begins, and not at the commit: a process could otherwise return `done` from its phase while the others regroup.

**What failed.**

- With one copy and two hosts cut off, the job rightly waited. Then the cut healed link by link, and the second host was named in the moment when it alone was silent. A job that has had to wait now gives all a fresh 8 s.
- Launchers that had finished waited out the whole timeout to say farewell to an evicted host.
- In the simulator, a succession overtook an eviction that had been accepted. It is now applied again in the next generation.

**Left, in order.**

1. A second silent host still holds back the news of the first until its own timeout, which is mostly the short one. The regroup would wait for it anyway. To change that, `has_settled` and the ballots must do without
   an agent that is neither paused nor timed out, and still keep the list of one split whole.
2. The budget counts nodes, and ignores [groups](95-where-copies-go.md). So five silent hosts of 256 get 30 s without a directory, although they would hardly ever take a part along.
3. Carrying on during the timeout.

## Two faults that the whole test suite showed

- **One of two hosts behind a cut was dropped early,** with one copy, where the job should have waited for both. The answer was right, since the second then had its whole timeout. We found two ways to it by reading, and did not
  establish which the run took. Peers are probed at their own times, so the second may not be late yet when the first is overdue. And after a cut has healed, one link may take longer than the short timeout to follow the other.
  So a host is now dropped early only if every other is late too, or has answered since this one became late. And once the job has had to wait, the short timeout stays off until nobody is late.
- **A leaver did not wait to tell any host that an earlier generation had accused.** In 4 of 30,000 simulated jobs with no short timeout, such a host then named the leaver. It now skips only those that were evicted,
  or any in a job that has the short timeout. Skipping only hosts that are late mended two of the four, and left a launcher waiting for an evicted host.
