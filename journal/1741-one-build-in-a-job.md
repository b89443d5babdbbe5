# A job has one build

**Problem.** Hosts that left could hand a job to newcomers of another build, which then ended it with its commits in memory
([bug 1303](bugs/1303-leave-trusts-untried-heirs.md)). Four fixes had tried to learn from a newcomer's calls whether it fits, but a difference can show at any later call.

**Choice.** Under `relay run`, a process's enrolment already carries a fingerprint of its command, and its agent refuses one that differs from the job's.
That fingerprint now has a second half for the build. No message changes, and the agents' protocol never hears of such a process.

| What stands for the build | Why, or why not |
|---|---|
| The executable's build id | Chosen. It is in memory, and `strip` keeps it. |
| A checksum of the executable | Only where the linker left no id. It reads the whole file in every process. |
| The ids of all loaded libraries | No. A host with a newer C library could never join. |
| In Python, a digest of the main script | Chosen, in place of the interpreter's id. It is taken at `import relay`. The main module alone was not enough: an independent check got an edited script in under `python -m cProfile`. So `sys.argv[0]` counts too. |

The first hosts must agree too, or there would be no one build to hold a newcomer to. Other launchers bring no newcomers, so nothing is compared there.

**Cost.** Builds made for each host, and a change of build by drain and join, need `--commands-differ`.
A replacement is refused if the program has been rebuilt in its place.

**What stays.** Shared libraries and imported modules [are compared since](1900-files-of-one-name-are-alike.md), by name.
