# Three rare seeds: dead links, sleepers and hidden crashes

## The problem

[19](19-what-fresh-seeds-found.md) left three simulator seeds that broke P4, each about one run in
300,000. A seed replays only until the protocols change, and 2916407027 no longer did. So each became a
*story* (`tests/sim/stories.cpp`): fixed hosts and faults, with a seed that varies only the delays.
That made them common, and one story that mixes sleepers into random jobs found more ways to fail.

| Story | From seed | Broken before | After |
|---|---|---|---|
| `dead-link-after-exits` | 644175836 | 267 of 500 | 0 of 500 |
| `crash-hidden-beside-a-sleeper` | 2916407027 | 500 of 500 | 0 of 500 |
| `crash-hidden-beside-a-dead-link` | | 444 of 500 | 0 of 500 |
| `dead-link-beside-sleepers` | 2532222854 | 2 of 500 | 0 of 500 |
| `dead-link-beside-late-sleepers` | | 373 of 500 | 0 of 500 |
| `dead-link-beside-random-sleepers` | | 220 of 4,000 | See the last runs |
| `leaver-without-successors` | 1512728760 | 9 of 500 | 0 of 20,000 |

No checker was changed.

## Which end of a dead link is named (644175836)

We had blamed the third host for siding with the wrong end. In fact everyone agreed on the end, and it
was the wrong one. The tie went against the narrower node, counting processes that had left. The rest then
had no quorum, so the named end took them for a minority that had cut itself off, gave up on the healthy
process that told it, and went on.

- The tie now goes against the node that a quorum can best spare: fewest survivors, then not the lowest.
- A process resists a list only if it might be in the right. It accepts one that its own evidence would
  draw too, or that a quorum drew, even if some of that quorum have left since.

## A crash that a firewall hid (2916407027)

Refusals that last the timeout were a complaint against the host, though they are evidence about one
process. Now the refuser and its node-mates first get one bare call each (`src/job/inquiry.hpp`). If a mate's
kernel takes the call and the refuser's port still refuses, only the refuser is lost.

An old watch on the mate would not do: a firewall that spares old connections leaves it answering. The
inquiries must also stop somewhere, or a firewall across a large job would have everyone call everyone.
They first stopped at any accusation, which an unrelated dead link defeated. Now a process stops once three
hosts have proved cut off.

## Sleepers between two lists (2532222854)

| Option | Why not |
|---|---|
| The ends wait for the sleepers | A pause may not hold back the news, and an end can't tell a dead link from a dead host. |
| Sleepers merge both lists, and call the roll | One list, but it names both ends. The job then often has no quorum. |
| Sleepers judge the complaints afresh | After a cut that has healed they could name the side that is waiting for them. |
| **Sleepers choose between the lists before they take either** | |

Only the last was built (`src/membership/hearsay.hpp`). A process that is party to no complaint, and meets a
finished list without having followed the accusation, puts every message aside. To the rest of the protocol
it just sleeps 0.3 s longer. Meanwhile it seeks other sleepers, and passes on the best list that it has heard
of. A list that a bystander already holds is taken at once. Otherwise one with a quorum wins, then the shorter.

What the first form got wrong:

- It could choose for ever, if those on the list had exited meanwhile. A process now chooses once.
- It knew a list by ranks that were lost for silence alone, and a leaver's refusals disguised one.
- Sleepers that woke far apart in the overlay did not find each other in time.
- The first to wake chose and left, and a later one found only the other end's farewell. Whoever makes
  the choice now stays until the other sleepers have answered. That is the price: a pause can delay its exit.

One case remains, and is in the guarantees. If the first sleeper takes a list and is paused or killed before
anyone hears of that, the next may take the other. Closing it would mean waiting for the paused.

## A leaver with no successor (1512728760)

The first 300,000 fresh seeds after these fixes found one more, which also fails without them. A process alone
on its host had one successor, which crashed. With nobody to hand its outcome to, it left during a short
cut, and was named. Another process that it has called now stands in.

## The last runs

Each row is 300,000 fresh seeds, then 40,000 of `dead-link-beside-random-sleepers`. Each time the Spin
model, the release fault tests and 200 fresh runs of `relay-chaos run` all passed, at a load of 90 to 550.

| Code | Random seeds that broke a promise | Of the story |
|---|---|---|
| ef50ee8 | 1512728760, fixed above | None |
| With the stand-in | 1147914988 | 4096337345 |
| 0279526, with [tethers](23-tethers.md) | None | 2387304849 |
| A quorum's list is followed against hosts that answer | 3503318797, 826618514 | 3261848962, 3261860563 |

The last change cured 4096337345 and 2387304849. In both, a sleeper woke to its own side's list, could reach
the hosts on it, and broke with that side. The four seeds of the last row also fail without that change.

## Whose list is a minority's?

A process gives up on the teller of a list that leaves no quorum, if the list names itself or a host that it
can reach. That keeps a minority from taking the job along when a cut heals. Three seeds of the last row,
and a soak, showed three ways to get it wrong. The rule is now one function, in `src/membership/hearing.cpp`.

| Story | From | Broken before | After |
|---|---|---|---|
| `dead-link-beside-newcomers` | 3503318797, 826618514 | 1,687 of 2,000 | 0 of 20,000 |
| `two-dead-links-beside-sleepers` | 3261860563 | 12 of 2,000 | 0 of 20,000 |
| `one-way-cut-beside-a-sleeper` | A local soak, seed 25 | 876 of 2,000 | 0 of 20,000 |

**A dead link's list names one node, and a side's names more.** That settles the first and the third.

- Where newcomers do not count yet, the list for a dead link may leave no quorum. Everyone can reach the
  named end, so bystanders gave up on each other. Now a list that names one node for silence is followed.
  The price: if one host is half the job, a neighbour may follow a minority against it as a cut heals.
- A process of the majority woke in a one-way cut, and read the minority's complaints and roll call first.
  By that evidence it was the end of a dead link, so it accepted the minority's list and was left out.
  Now its own roll call counts only for a list that names one node. The simulator had taken a one-way cut
  for a closed one. It can now let messages through one way, so far only in this story.

**What a quorum has named stays named.** In 3261860563 two links died, and each of two lists left a quorum.
The first sleepers merged them into one that did not, and a later sleeper took them for a minority. Only the
first verdict had been beyond dispute. Now gossip carries all who were on any list with a quorum.

Tried and dropped:

| Option | What happened |
|---|---|
| Follow a bystander, but give up on the end that tells the same list, as first diagnosed | 21 of 20,000 of the first story broke. Giving up restarts the roll call, and the named end then judged by an empty one. |
| Follow a list against hosts that have missed one's own roll call | Meant for the split below, it made that worse: 35 of 3,000, against 3 of 12,000. |

On the last code, at a load of 150 to 400, these passed: 150,000 fresh seeds, 20,000 of
`dead-link-beside-random-sleepers`, the Spin model, the release fault tests and 100 fresh runs of `relay-chaos run`.
Twelve local soaks of 130 s, half with one-way cuts and half with cuts that heal at the timeout, broke no promise
of outcomes. One flagged a time (seed 53): it took a crash that was told in 0.31 s for late news of an earlier cut.
No checker was changed.

## Not fixed, and not excused

- A split healed just as both sides drew their lists, and crashes had left neither a quorum (local soak, seed 31).
  Healthy processes were named by their own side and host. The simulator shows how: each side gives up on the
  other's tellers one by one, and a process that has yet to hear its own side's list carries that across. Its
  checker allows naming anyone at a long cut. Made to forbid naming a live node-mate, it failed 3 of 12,000 such
  splits. It has been fixed since: see [43](43-splits-that-heal.md).
- A cut healed as it timed out, and one host of the smaller side was back in time (local soak, seed 22). It
  stayed in the job, and was told the list of the other three. The soak calls that naming the healthy, since
  that host never lost them. They were silent to the majority for the timeout, so we see no better list.
- 3261848962 is the case above: the first sleeper is paused again just as it takes a list.
- 1147914988 also fails on the code from before this work. A firewall goes up just after a crash, and the only
  process that watches a refuser is paused before it objects. It passes with tethers, which should cover it once an epoch is
  done in a job of up to 256, but they also moved every delay.
