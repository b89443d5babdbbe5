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

**Not fixed, and not excused:**

- 3503318797 and 826618514. A link dies in a generation whose newcomers do not count yet, so the list leaves no
  quorum. A bystander that can reach the named end gives up on another bystander that has taken the list.
  Sparing a list that its own roll call bears out did not help, and was dropped. The fault is in giving up on
  whoever passes a list on, and not only on those who drew it.
- 3261848962 is the case above: the first sleeper is paused again just as it takes a list.
- 3261860563 names a healthy process. Its trace has not been read.
- 1147914988 also fails on the code from before this work. A firewall goes up just after a crash, and the only
  process that watches a refuser is paused before it objects. It passes with tethers, which should cover it once an epoch is
  done in a job of up to 256, but they also moved every delay.
