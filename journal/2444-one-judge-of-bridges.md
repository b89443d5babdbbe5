# One judge of bridges, and a bridge that must go takes hosts along

**Problem.** Only a drain asked whether its host was a bridge, and only of the routes that its own agent carried. Four cases and [bug 2201](bugs/2201-the-only-bridge-is-drained.md) lost a job or a host that way: see [bug 2446](bugs/2446-bridges-are-removed.md).

## Who knows the dead paths

| Option | Why not |
|---|---|
| The bridge adds the links that it carries, and still judges alone | It takes a path for alive if another host carries it, and knows nothing just after another bridge has died |
| Every agent always reports its dead paths | Each flap would be a message to all, just when the network is in trouble |
| The leaver asks everybody | A second protocol, and a ruling needs the same facts |
| **The ends report theirs once any host has notice, or the generation has failed** | Chosen. Where no path is dead, nothing more is sent |

An agent does not see its processes' links, so a third tells both ends which it carries. They remember that for a timeout after the third has gone.
Links end with their generation, so what was carried as that failed counts until the next has had 10 s to connect.

`objection_to_parting` is the one rule: two hosts that stay have a dead path that a leaver could bridge, and no host that stays. Drains, `--drain-slow`, evictions, early drops and the dropping of misfits all ask it.
The hosts of one `relay drain` are judged as one, so all of them are refused or none.

## Who is taken along

| Option | Why not |
|---|---|
| The ruling names them | A process may call `leave()` after the ruling, and SIGTERM may come then |
| The bridge tells them, and waits until they have left | A process in `leave()` is already in the regroup that they would need |
| The bridge's agent stays on as a third | It is in no later roster, and after SIGTERM it is soon killed |
| **The succession names them** | Chosen. It is drawn when all have said whether they leave, and all agree on it |

They get notice as the generation of the hand-over begins, and take part in it as leavers. The choice is that of the ends of dead links, repeated while those that it takes were bridges too.
A bridge therefore waits for no commit, and stays as a third until it has passed on their farewells.

**What failed first.** In 600 runs of the story `the-bridges-must-go`, 34 processes were refused. A second bridge had got its notice while it waited in the regroup, and joined a hand-over that had counted on it to stay.
The succession now counts every host that must go, and a bridge sits a hand-over out until those that it would strand have notice. Then none was, in 1,500 runs.

**Cost.** The job shrinks, in a star to one host, and redoes the phase. An eviction that is refused for this reason may have failed the phase.

**What stays.** A path that died in the last seconds is not known yet, nor one that only large packets miss and no link uses. A host that calls `leave()` in a job without a `Checkpoints` has no hand-over, and takes nobody along.

## What a tester then found

| How it showed | Cause | Fix |
|---|---|---|
| A drain was refused after its alarm, and the hosts behind that bridge left all the same | Its processes had asked to hand over, which the succession took for `leave()` | Only a request without a notice is that |
| Paths that had healed 30 s before, in an idle job, refused a drain and cost hosts at SIGTERM | A route ended only once the direct answer was the newer, and the third's pings always beat the probes. Pipes outlived the healing too | A route ends once the path has worked for a probe's interval. A path counts only while it is in trouble, or has relapsed |
| Within 2 s of a cut, the only bridge was evicted | It reached everybody, and so led the ballot before the ends had noticed | While a removal is asked for, an agent has doubts until all the rest have answered it. Only among up to 32 hosts, where each reports to all |
| The death of a bridge's last process parts the rest | Its agent is in no later roster | Open. It would have to stay as a third for a generation |

A first try at the third row only let the reports settle again after each new dead path. That was not enough, as the ballot began before the first.
