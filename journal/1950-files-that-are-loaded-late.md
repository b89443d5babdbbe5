# A newcomer looks at the files that the job has loaded since its start

**Problem.** [Libraries and modules were compared at the join](1900-files-of-one-name-are-alike.md), and no later. A script that imports a module inside a function,
whose module is edited before `--restart` replaces a rank, summed 21 for 2 with exit code 0 ([bug 1303](bugs/1303-leave-trusts-untried-heirs.md)).

**Choice.** Each process notes the path and digest of what it loads after the join. If any has such files, a regroup that admits newcomers begins with a catch-up, which unites the lists.
A newcomer reads its host's file at each path, and drops out if that is no version which a member has loaded. So it is lost inside `Job::join`, before it has pushed or inherited anything. It keeps the list for later newcomers.

A library is known by the build id in memory. A module can't be, so a finder at the head of `sys.meta_path` has it read as it is imported. To read it at the regroup would find the edited file.

| Option | Why not |
|---|---|
| The lists go with the regroup's news | They are kilobytes in every report and ballot, and the roster's heading has a fixed size. Only one flag goes there. |
| The newcomer compares by name, whenever it loads something | It covers other paths too. But nothing tells of a `dlopen`, so each epoch would have to look before it votes, and a handler can still load one after that. |
| Members check that their own files are unchanged | That misses a new host with a disk of its own. |

**Cost.** A catch-up has one more epoch, and a conveyor more if there are such files. A module that is imported after the join is read twice.

**What stays.** The system's folders, a module at another path on the newcomer's host, a file that no survivor has loaded, and an edit after the newcomer has looked.

**Tests.** The last two of `python.test_builds`. Both fail without the change.
