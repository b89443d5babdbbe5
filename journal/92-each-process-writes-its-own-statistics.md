# Each process writes its own statistics, and nobody gives a verdict

## The problem

[The first design](56-status-and-statistics.md) had the lowest live rank collect all figures and write one file, with `done` or `failed`.
That writer could crash, leave early or be paused. Each patch added a part: editions, a store on each host, launchers that passed
figures on or edited the file, lists of crashes in the ledger, and leavers that stayed for a ruling. Four bugs remained, each with a script that showed it:

| Bug | What went wrong | Why no patch could end it |
|---|---|---|
| 134 | `done` after a late crash | A process can crash after any writer has ended. |
| 140 | Ranks that had left were missing | Their figures were in the memory of a process that then died. |
| 381 | An earlier job's file passed for this one's | The file changed only at the end, which a job may not reach. |
| 386 | Rows of earlier members were missing | The list of members was only in memory. |

## The rule

A process appends a line as it joins and a line as it leaves, to its node's file in its run's folder. It writes only what it saw.
`relay report` merges the lines. Whoever has no second line is missing, and the launch size gives a row to a rank with no line at all.
The exit code is the only verdict. The library and the tool lost 1,943 lines and gained 1,358, of which the reader and the merge are a third.

## Options

None but the chosen ones was built, so the reasons against the rest are arguments and not measurements.

| Where the lines go | |
|---|---|
| One file for all | It keeps `PATH` a file. But appends from several NFS clients overwrite each other, and somebody must empty it for the next run. |
| A file for each process | 16,000 files for each run. |
| The agent writes for its node | The figures die with the agent, and it writes with its own rights for another user's process (bug 328). |
| `PATH` names a folder beside it | `rm PATH` would still work, but a copy of `PATH` would hold no figures. |
| **A file for each node, in the folder `PATH`** | 1,000 files. One kernel orders the appends to each, so there is no lock. `rm PATH` now needs `-r`. |

| Which run is reported | |
|---|---|
| Delete earlier runs at the start | Two jobs with one path destroy each other's figures, and a typing error costs a long run's. |
| The newest by the clock | Hosts' clocks differ, and a job that never forms leaves no trace. |
| A file that names the latest | Copying hosts' folders over each other keeps whichever came last. |
| **That file, and the clock must agree** | The launcher removes the file before the job forms, or under other launchers each process does. Each node writes it once the job has formed. Any doubt is a refusal that lists the runs. |

A replacement must not remove that file, which is why processes under `relay run` leave it to the launcher. It is written at enrolment and
not at admission, since a launcher that rejoins has removed it, and its processes may never be admitted.

## What it costs

- A process that never leaves has no figures, even if it was alive when the others left. The writer used to ask it.
- Without a shared file system, the user copies the folders.
- Runs pile up, and are larger. Made-up lines of 16,000 processes on 1,000 nodes, each with 256 slices and 250 flows, took 309 MB. `relay report` merged
  them in 10.8 s with 222 MB of memory, in one run on a busy machine. The merged JSON had 4.9 MB. No real job of that size, and no NFS, was tried.

## Wrong guesses

- That the wait for a ruling could simply go. A process that aborts is gone before the ruling, and in a job of one nobody else has its message.
  So the ledger keeps the process's own alarm, and the line has that.
- That a file of format 1 could be renamed out of the way. Among processes that all find it at once, the second would rename the first one's new folder.
  `link` and `unlink` refuse a folder. In 40 starts of 16 processes, the file arrived whole each time.
- That a crash in an exit handler leaves figures. After `std::exit()` the process has not left the job, so it is missing, and the report says so.
