# Splits that heal at the timeout, or are open one way

## The problem

The soak kept finding one family of breaks of P4. The sides of a split heard each other while they drew their
lists. Then healthy processes were named by their own host, or the job ended although a majority had never
been parted. Each fix in [42](42-three-rare-seeds.md) refined whose list to believe, and the family lived on.

The simulator could not see it, since its checker lets anyone at a long cut be named. It now has two more rules,
for every run:

- A process that is not on its own list never names one that runs on its host.
- One cut does not end a first generation of which more than half could always reach each other.

Two stories split random jobs, with sleepers and crashes. `split-heals-at-the-timeout` heals within 1.5 s of
the timeout, at once or link by link, and is open one way in a third of its runs. `one-way-split` lasts. They
broke a rule in 34 and 6 of 6,000 runs.

## What the traces showed

We had looked for the fault in whom a process believes. In most traces the first list was wrong already.

| Cause | Fix |
|---|---|
| With both ends present, the node with the most dead links was named, again and again. Across a healed split that named the larger side, or some of each, and left no quorum. Everyone then took its drawer for a minority. | A split's complaints run between two sides, so the smaller is named (`src/membership/blame.hpp`). The old rule is used only where it names fewer processes, or there are no two sides. |
| In a one-way cut the minority's complaints wrote off the majority in its own roll call. Hosts of it that were neighbours only through the minority did not seek each other, and named each other. | A process that is accused seeks the other accused. |
| The teller of a minority's list was given up on alone, and its node-mates carried that across. | A host takes sides as a whole. A node-mate's list is followed, and a teller is given up on with its node-mates. |

After these, 1 of 160,000 runs broke a rule. But all the simulated watches timed out together, and real ones
are up to a keepalive apart. With a phase for each host, 8 of 40,000 broke. The first links to time out passed for
dead links, and cost the majority a host. The rest of the cut then cost it the quorum.

So while any accused process is present, the list waits until 1 s after the first complaint. Then none of
60,000 broke. The price is that a dead link is told up to 0.55 s later. A cut that stays closed is not.

## The last runs

Each was run once, at a load of 80 to 140 on 32 cores.

| What | Result |
|---|---|
| 150,000 fresh seeds, from 2737908593 | None broke a promise |
| 40,000 fresh seeds each of the two stories and of `dead-link-beside-random-sleepers` | None |
| The tests' 3,000 seeds of each story, with the four fixes taken out | 24 and 9 broke a rule |
| 100 fresh runs of `relay-chaos run` | All passed. A cut was told a median 0.49 s after the timeout, and at worst 1.25 s |
| 24 local soaks of 70 s, half with one-way cuts and half with cuts that heal at the timeout | No finding. Five jobs ended, each after crashes had left the larger side short of a quorum |

## Three accusers look like three bad hosts

Those stories had at most 12 hosts. A soak of 272 then lost three healthy hosts of the larger side to a split that
healed at the timeout. We first blamed [hesitation](44-a-storm-of-probes.md), which was new and applies only at that size.
But the simulator showed it with as few as 24 hosts, and there it could end the job.

Gossip keeps [three accusers](40-scale.md#in-a-split-every-node-accused-every-other) of each node, and scouts accuse the whole
of the other side. So all the complaints of a large split come from three hosts on each side. Naming those six is cheaper than
naming a side, and the old rule was preferred. The complaints that had been held back then came out, and cost a side as well.

Now the old rule is not used if it would spare a node that has three accusers, since that may have more (f1adbcd).

| Splits that heal at about the timeout | Before | After |
|---|---|---|
| Near-even, of 40 hosts: the job ended | 76 of 2,000 | 1 |
| ... of 100 hosts | 18 of 600 | 0 of 300 |
| 32 hosts against 8: one of the 32 was named | 180 of 1,500 | 28 |
| 80 against 20 | 41 of 300 | 5 |
| 9 against 3 | 65 of 2,000 | 65 |

In those of the rest that we traced, only a few links had timed out before the heal. Nothing then tells them from dead links.
The soak of 272, run again with its seed, still lost two hosts of the larger side. So its finding stands, as a limit.

## Not fixed

- A list is for good. If a link's complaint comes more than a second after the first, an end of the first may have been
  named already, and the two lists together may leave no quorum.
- Where no side has a quorum, every list is a minority's, and hosts of one side may still give up on each other as
  the cut heals. Local soaks 44 and 64 showed that, in their refusals.
- A host of the smaller side that is back in time still stays in the job, and is told the list of the larger. The
  soak flags that, as in [42](42-three-rare-seeds.md), and did once before the last fix (seed 22).
