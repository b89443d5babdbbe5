# What may a newcomer be trusted with? With memory, and not with its disk

The independent check of the promises found these. Each has a test in `tests/launcher/test_joining.py`.

| What happened | Rule | Not chosen |
|---|---|---|
| A host joined with an old or empty directory just as all other processes died. It went on from there in silence, which **undid confirmed commits**. | If all that are left came after the start, and none has been through a restore, the job is aborted. An agent tells its processes whether it was there from the start. | To refuse every job without a veteran would end `--restart` on a host whose disk is known. To have the agents carry the claim needs a new message, and a recent copy has the right claim. |
| Rank 0 came back with a recent copy and claimed that. All others aborted. | The lowest rank that holds a commit makes the claim, and the newcomer drops out. | |
| A newcomer with another directory was half of the job, which was then aborted. | Only a lack of memory needs most processes to be left. | |
| The last veteran left, and the one that stayed had not restored yet. **The state was gone.** | Such newcomers inherit the job's first `Checkpoints`, with its claim, and their first restore takes it up. | A leaver can't stay for a restore, which is the program's call. To match later ones by their types could restore one into another. |

**A directory no longer excuses a hand-over.** A leaver's salvaged part was in no commit, so its share of the phase was done again. It now goes the same way with and without a directory.

**The checker** took the loss of any newcomer for an excuse once a job had a leaver. Now a hand-over that is done makes its heirs the holders, and the count of losses starts again. One that is not done changes nothing.
That is stricter than before there were hand-overs, and 5,050 simulated jobs on fresh seeds passed it.

**Left.** Newcomers alone can't take a program's second `Checkpoints`. Once a process has been through any restore, all its directories count as known. A newcomer that becomes rank 0 with a read-only copy makes no claim, and so is not found out; that was not tried.
