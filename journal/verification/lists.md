# Check of the rule for lists

The rule: [only a call of `leave()` shrinks a job without a list](../100-who-is-in-a-list.md), with P4 and P6.
It was checked by a model that had not seen the source until its first find, at 03abdb9b, and at b42b34b2 for what involves commits.

## What was tried

Clients in C++, C, `convey.h` and Python recorded each generation's members, outcome and list. In a job of six, one to four ranks ended: by a return,
`exit`, `_exit`, `exec`, an exception, a signal, an exit handler, a child's `leave()` or their own. They did so before, in or after an epoch, or just after a regroup,
beside a crash, an abort, a planned regroup or nothing. A judge wanted every rank that was dropped without `leave()` in a list, and one outcome and one list among those that went on.

| Run | Jobs | Result |
|---|---|---|
| Drawn from all that, on one host, on emulated nodes, on three hosts in namespaces, and under Open MPI; plain, with `--restart` and with a spare | 142, and 55 more in Python | 13 and 6 show the find below. Nothing else |
| Python with committed state, so that `leave()` hands over | 43 | One shows the find. No state was lost |
| Two of three hosts leave and run on, and their launchers are killed | 9 | The third regroups. With a spare waiting on those hosts it is refused, as documented |
| The outside client's drawn faults, on fresh seeds | 24, with 209 faults | No wrong item, `done`, list or commit. One host was told 2.2 s late, behind a one-way cut and five paused agents of six |
| The simulator, mixed | 1,500 fixed seeds and 1,500 fresh | Clean |

The outside judge noticed 19 of its 20 planted errors. The other shows a restored phase as one too low, and that run happened to restore a commit that nobody had been told of.
A first campaign is void, since the library was replaced while it ran. Python's `del job` does not leave the job, so those runs show nothing about nodes that have left.

## Found

**A planned regroup dropped the lost unheard.** The survivors finish an epoch and call `regroup()`, as they do to admit a spare. A process that crashed or returned just before
is in the list of the generation that ends, which they have no reason to read, and in C can't. The next epoch was `done` without it, and the exit code 0.

The succession takes that list for told. The mend has a request say that its program has been told of no failure, and the lost then keep their seats for an interim.
If only some had the list, those hear it twice. With it, 75 drawn jobs, most with a planned regroup, were clean, and so were four scripted ones of the outside client.
The test is `test_a_regroup_that_no_failure_called_for_drops_only_those_that_leave`, which fails without it. The simulator's programs never regroup unasked.

The guarantees did not say that a leaver who hands over commits is in a list. They do now.

## The tests

No limit, workload or seed was loosened for this rule, and `check_lists` excuses fewer. The limit on a slow leaver is the same, and an agent that never ends is still reported.

- The checkers now take the time of a farewell from the code under test. A new plant, `early-farewell`, shows that they notice one that comes too soon: in 43 of 150 seeds.
- A cut from an agent that had parted, but still waited for its children, could excuse naming the living. It no longer does.

## Not tried

`srun`, MPICH, side agents on several hosts, UCX, jobs of more than 12 real processes, and the default timeout under cuts.
