# Is a refused allocation a loss or an abort? The ruling decides

**The problem.** A process that the kernel killed for its memory was a loss, but one that was refused memory aborted the job.

| Option | Why not, or why |
|---|---|
| The process exits | If the table is too large, all do at once. The commit is gone, and nobody says why. |
| The process decides, by the copies that are left | It can't know how many others are deciding the same. |
| **It reports a shortage, and the ruling decides** | The proposer has all reports. The starved are lost if [any process is left](bugs/1300-starved-majority-aborts.md), and otherwise the job is aborted with their message. |

It applies only in `run_with_recovery` with regroups left, and not in a hand-over, whose leavers must hear that there is no room.

- **What I missed.** A host's second process was refused only in the next generation, as it mapped a conveyor's pool, and that still aborted the job. Its node must also not be counted against the copies twice.
- **A newcomer that sees another directory** uses the same report. Its host's processes may find that out in different generations, so each repeats it until it is out.

**Settings from the launcher** count where the program has left the default. `copies` and `max_regroups` are plain numbers that programs read, so a program that asks for just the default is overridden too.
Several `Checkpoints` get folders by the order in which they are made. `relay-kmer` takes the directory as its `--checkpoint`, since only that checks that it is of the same reads.

**Left.** An allocation of the program's own that fails in an open phase, outside `State::run` and `run_resumable`, unwinds through a conveyor, which is misuse. Overflow memory that is refused still ends the job.
`--restart` does not replace a starved process, which exits by itself.
