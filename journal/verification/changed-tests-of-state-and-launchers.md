# The changed tests of state, launchers and sites

A model that had written none of it read the changes from commit 08f545a7 to cd9029cf in the tests that lost lines under `tests/state`,
`tests/launcher`, `tests/site` and `tools/chaos`. The question was whether each is as strict as before, or as the new contract demands.

## The tests

None was weakened. Each change follows a rule that the changelog names.

| Change | Why it is as strict |
|---|---|
| Jobs that go on from a directory are given `--resume`. | The same values are checked. `EarlierJobs` checks the refusals, and that they leave the directory untouched. |
| The tests of what a body may do after its own commit are gone. | That commit is now refused. `Bodies` tries five ways, and checks that none has reached the disk. An old mark `incomplete` is still refused. |
| Evictions of hosts that answer are given `--force`. | The refusals for the quorum and the copies are tested with it too. A new test covers the refusal without it. |
| Tests of dead pairs now cut so much that no third helps. | The old cuts stay, in tests that demand that nobody is lost. `rehearse_start.py` lets no host be left out. |
| A process without a launcher is refused, under Slurm too. | Those tests expected a job of one. They now demand the refusal, and a job of one where it is asked for. The test of Slurm's control groups went with the guess that it tested. |
| A pipe into `relay-kmer` under MPICH is refused. | The other launchers must still count it, and a refusal must leave no output. |
| `relay-chaos` logs no `break` over TCP. | That takes away the excuse for `broken_link`. |

## The checker of `relay-chaos` was too lax

It let either end of any long cut be named. Only the named scenarios demanded that a dead link fails nothing, so random runs and
users' own records could not show a needless loss. A cut now counts only from when its last third died, left, or was touched by a cut.
A paused third still counts, unless a pause limit may have taken it. Over UCX, which takes no detours, the old rule stays.
Three new planted errors are noticed, and none of them was before.

The rule is still lax in one way: a node that any cut touches is no third, although it may reach both ends.

All named scenarios with cuts in jobs of ordinary size pass with it, five of them over UCX too, and so do the 24 random runs.
Seed 5 failed with `--agents` and with `--state`, on three cores that a dozen other jobs shared. It has 55 processes and a pause limit of 1.5 s, and
named processes that no fault had struck. With `--state` the message blamed the limit.
Run once each on the same cores when they were idle, both passed, so starved processes are the likely cause.
