# Can a resumable phase outlast losses that come faster than its replay?

**The problem.** With a kill every 2 s on busy cores, a resumable phase gave up after 20 regroups without progress (entry 270). This was examined by reading, and not run again.

A lost owner's keys got updates from every slice. So each loss needs one pass over all slices so far, and a job that never gets that much time can't finish.

| Option | Why not |
|---|---|
| Skip the rounds that the last commit of half a phase covers | The manual promises that every slice is made again and compared. `relay-kmer` counts its input in `make`, and an attempt keeps only the sum of its slices' digests. |
| Count work that is only done again as progress | A slice that always kills its process makes the same losses at the same points. That job would never end, which `state.events.CountOfRegroups` forbids. |
| **Give up at `max_regroups`, as documented** | The program is told, and its `Checkpoints` still holds the commits. It may raise the limit, or commit shorter phases. |
