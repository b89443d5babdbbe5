# Which causes of bug 211 would a real cluster meet, and which have a safe rule?

At the default timeout of 30 s, with signed connections. The likeliest come first. The order is a judgement, from how many faults each takes and how narrow its window is.

| Cause | It takes | Now |
|---|---|---|
| Hosts leave together beside a dead path, or among lost packets | One fault and a drain of half the hosts | [Mended](2200-leavers-pass-on-farewells.md) |
| The only bridge is drained | Dead paths and an order | [Mended](bugs/2201-the-only-bridge-is-drained.md) |
| A reset beside a pause ([bug 69](bugs/69-paused-host-named.md)) | Two faults, and agents that can't sign | Open. Nothing tells that host from a dead one |
| A firewall refuses calls beside a long cut | Two faults, and a third at 30 s: `cut-beside-refused-calls` fails at 10 s, and in none of 4,000 runs at 30 s | Open. [The one cure names others](bugs/200-crowded-host-named.md) |
| Both ends of a dead path are paused until its only third has died | Four faults | Open. They name each other up to a timeout early, since neither ever heard that third's word. It costs something only if the path heals meanwhile |
| The leader is lost between its proposal of a succession and its decision | A crash, and a loss between two writes, in a job of two or three hosts | Mended, below |
| The leader is cut off while its succession is accepted | The same | No fault of the ballot: the rest are where they would be had it been lost just after the regroup |

## A vote that shows the decision

A proposer accepts its own value before it asks anybody to. So an agent that has accepted it too knows of two votes, and if those are a quorum the value is chosen.
An agent that is alone, and about to be refused as a minority, now draws that conclusion, and enters the next generation, where it may be a quorum.

It does so only if it knows the ruling, since that fixes who counts. `tests/model/regroup.pml` has the step, with two leavers and each set of named agents, and catches an agent that takes any acceptance for the decision.
The story `leader-is-lost-before-it-tells-the-succession` was refused in 200 runs of 200, and is in none. Seed 9503029834 passes.

At first any agent of a minority did so. In 2 of 30,000 runs of `troubled-ballots` it then entered the next generation just as the other on its side was refused, and the job ended all the same.
That one would have to ask before it refuses, as it does for the ruling. It takes the deaths of two leaders in a row, and stays open.

Every acceptor could conclude that at once, which would save a small job half a round trip. That was not built: it changes every regroup of such a job for no gain that a user would see.
