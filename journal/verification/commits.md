# An independent check of P11: two losses, and any number of leavers

Made at 57ba1a4a by a model that had not seen the source when it wrote its programs. They ran on four cores of a very busy machine.

**What was tried.** Each process recorded every commit and restore, and compared its contents with the input. A checker looked for wrong contents, missing keys,
an undone commit, an error, a hang of 70 s, and a job that did not end. Each node had its own launcher.

| Program | Jobs | Faults | Result |
|---|---|---|---|
| C++ (341) and Python (60), on 1 to 7 nodes, equal and ragged; 89 with spares, 79 with `--restart` | 401 | 100 lost two processes, nodes or launchers: together, or the second around a regroup, restore, commit or resumable phase. 105 had leavers, 144 leavers and up to two crashes, also of a leaver, and 52 leavers and a pause | No commit was wrong, undone or gone, and nothing hung |
| The same, after the repairs below | 158 | The same | The same |
| `relay-kmer unitigs --clean`, 4 to 8 processes | 69 | Two kills by the clock. Only 11 jobs regrouped | Every graph was the calm run's |
| `leave()` in an open phase, with containers alive, twice, at the end, and before a single `regroup()` | 12 | | Below |

Some drawn faults were due after the job had ended, so the counts are of plans.

**Mended.**

- *A damaged file ended the job although a survivor had read it whole.* A restore cuts the commit anew, and those shards don't mix with the files. So after a restart, or with no room to write the commit again,
  a loss beyond the copies needed every file. Each process now keeps the shards that it dealt out until a newer commit is on disk. That costs one more packed part, and a peak of 7 in the first commit where it was 6.
  Mixing by owner in a job of the same size would cost nothing, but is wrong in silence if owners ever differ between releases. Three cases of `state.events.DamagedFile` failed before.
- *A finished job failed with `the committed state is gone`* under `--spares`, if some ranks called `leave()` and the rest returned. The leavers' regroup admitted a spare, which was then alone.
  Under `--restart` the same program waited 10 s. A regroup that only leavers ask for now admits nobody, and leavers wait for no replacement.
- *A program that answers `leave()` with one `regroup()`* worked at bba8e21, and now gets a generation that fails. The changelog and the message now say so. Hiding that generation would mean merging two lists and two maps of ranks.

**Left as it is, and stated in the manual.**

- Five of six processes that returned from `main`, or destroyed their `Checkpoints` before `leave()`, took the commit along. The survivor was told.
- A newcomer that has not been through a restore inherits nothing. If all others leave, they throw.

**Not mended.** With a directory there is no hand-over, so a process that calls `leave()` after it was told of a failure makes its own launcher exit with 1, though the job ends well: 2 of the 559 jobs.

**The changed tests** are as strict as before. `TooManyLosses` and `state-too-many-lost*` strike nodes 1 and 3, which now share a group, with one copy as before. Python's test kills three for two copies.
`held(3)` and the placement test demand one more copy. `false-nodes` is caught by the same finding. `may_be_gone` now excuses less, since more processes than copies must be lost too; it still excuses a job of only newcomers.
The chaos scenarios have one copy unless they say otherwise, so the default is tested by `state.events.*`.

**Not tried.** Cuts and silent hosts, real machines, more than 10 processes, and a leaver beside a damaged file. Placement among 1,000 nodes was checked only by the unit test.
