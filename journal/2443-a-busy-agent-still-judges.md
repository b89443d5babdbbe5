# A busy agent still judges, and its calls back off

**Problem.** A model that tested the links split 128 hosts on two cores, and nobody was told in 185 s. One link at 250 kbit/s among 48 hosts stopped a job for good.
Both were right at 08f545a7. This is the agents' side; the processes' calls have an entry of their own. [Bug 2445](bugs/2445-a-busy-agent-never-names.md) lists the causes.

## What a late step may discount

A step that is 0.5 s late counts as the agent's own pause, after which each path got time for one more call. Under load every step is late, so that time never ran out.

| Option | Why not |
|---|---|
| A longer threshold for a pause | A busier machine passes any threshold. Roll calls need the short one |
| Tell load from a stop by the thread's CPU time | A throttled or starved agent has none either |
| A thread for the detector alone | It would be starved with the rest on two cores, and the core has no locks |
| At most two wakings earn a try | Two early ones could use up the try that a long pause needs |
| **A waking earns a try only if no call has been made within one allowance of the timeout** | Chosen |

A call counts only once a later step has looked at it, since an agent can be stopped between reading the clock and dialling. For the same reason a pause shifts only the writes of the last step.
`tests/model/busy.pml` has the rule. It catches an agent that gives a try after every pause, after none, one that counts a call that has not left, and one that backs off to the end.

The last round of questions to thirds had the same fault. It was begun again unless a third answered within 0.5 s, and any third that was slower counted as paused.
Now the first round that gets a useful answer settles it, and only those asked by then are waited for.

## What backs off

| What | Before, at the default timeout | Now |
|---|---|---|
| Calls to each silent peer, in the second half of the timeout | Every 1.5 s | 0.2 s apart for each late peer, up to 9 s. Every 1.5 s in the last 3 s, or after a sign of life |
| Looks at a late peer | Every 50 ms | Up to 350 ms among many, but for the last 0.7 s |
| Rounds of questions | Every 120 ms, whenever any answer was late | Bursts of eight, then two a second |
| An idle route's questions | Every 0.5 s | Up to 1.5 s among many |
| A new route, after thirds keep losing the peer | At once | 3.2 s after the second, then a quarter of the timeout |
| A call or a route for a write that is late | After 1.5 to 3 s | Three times what a write has lately taken, up to a quarter of the timeout |

The kernel's probes show a healed cut within a second, so calls matter only where connections were lost. That is why they can wait until the last tries.

**A wrong guess.** We took the slow link's load for the thirds' pings. A count of messages over 37 s had 82 pings, and 1,600 parcels: every new route and connection repeats everything, and routes kept failing since each third found the host late too.
The existing measure of latency did not help, as it takes the lesser of two round trips, and the queue empties between bursts.

| 48 hosts, one at 250 kbit/s, with the processes' side mended | Agents' share of 31 kB/s | An epoch takes |
|---|---|---|
| With only the first four rows | 15 to 30 kB/s | 9 to 28 s |
| With all | About 5 kB/s, after the first 20 s | About 5 s |

A profile of the split then had a third of the agents' time in one loop, which found the latest of all thirds' words for every peer at every step. That is now kept.

## Finding a third

Thirds were asked in the order of the roster, so in large racks a search never left its own. It now steps by about 0.618 of the members, begins with the third that last gave a route, and follows the tip of any agent that has a route itself.

**Cost.** Among dozens of late peers, a healed path whose connections were lost may be found up to 9 s later. For a timeout after a slow write, a path that then dies is bridged up to a quarter of the timeout later.
