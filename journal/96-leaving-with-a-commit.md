# How does a process leave with a commit? It regroups first, and the new generation begins with a hand-over

**The problem.** `leave()` took a process's shards along, just as a crash does. Two hosts that had notice and left in good order destroyed the commit, and exited with 0.
More copies only move that to three hosts. Also, `max_regroups` counted all regroups, so a long job that was making progress gave up at its 21st loss.

**Options for the hand-over.** Only the last was built, so there are no timings to compare.

| Option | Why not |
|---|---|
| Send the shards in the running generation | The others are in the program's next phase and pull from no other conveyor. Each leaver that has gone also breaks the routes of the rest. |
| Stay for the others' restore | A restore comes after the program has made its containers, and the leaver's program has returned. |
| Stream to another process's control thread | A second data path, with its own flow control and failures, which the simulator does not cover. Heirs that are leaving too would pass the same bytes on and on. |
| A round after every regroup | Every program would pay for a conveyor, also without a `State`. |
| **A round in the generation that a leaver has asked for** | It costs one more regroup. |

**The rule.** The leaver regroups with a flag, which the roster carries to every member, newcomers too. All then run the round before their programs go on: a gather, a scatter,
the shards, and a barrier. The leavers go, and that generation fails like any that has lost a member, so `previous_rank` and the lists mean what they did. If a loss strikes the round, the leaver asks again.

- **What moves.** I first meant to move whatever a leaver holds. But a commit that failed half way may be whole and have no copies, and two commits that went to different heirs could let a restore
  fall back to the older in silence. So the commit that a restore would choose gets all its copies among those that stay, whoever held them. Two more nodes may then be lost before the restore is done.
- **A salvaged part moves whole**, since its shards don't mix with the plain copies. A resumable phase so keeps a leaver's progress.
- **Heirs take turns**, which spreads the memory. Until the restore is done there are more fatal sets than [the groups](95-where-copies-go.md) have.
- **If all leave**, Relay can't tell a finished job from one whose hosts all had notice. To guess from what was called last would be wrong both ways, so it is an error unless the program has said that it is finished:
  `State::run` has reached its end, or the `Checkpoints` is gone. A directory or `may_start_afresh` also makes it none.
- **What failed.** An heir without memory first ended the job with `destroyed a conveyor in the middle of an epoch`: the exception unwound through the conveyor before the abort was made.

**The count of regroups** travels in the roster too. A count in each process would have a newcomer, which has seen no commit, give up while the rest go on.
Progress must be something that can't repeat for ever: a commit, a round of a resumable phase beyond those of every earlier attempt, a hand-over, or a phase that returns `done`.
Commits after a fresh start don't count, or a phase that always crashes would send the job round for ever.

**Tests.** `state.events.*` strike real processes inside a restore, a phase or a failure. `relay-state-sim --leavers` has nodes leave among its other faults: seeds 1 to 500 had 1,298 leavers and 17 refusals, and broke no promise.
Its plant `no-hand-over` is caught.
