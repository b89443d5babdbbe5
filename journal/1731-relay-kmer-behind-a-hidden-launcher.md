# relay-kmer refuses an empty standard input, and locks a named pipe

**Problem.** `relay-kmer` must run without a launcher, so it [asks to be a job of one](1740-a-job-of-one-is-asked-for.md). Behind `env -i` or a container, each rank of `mpirun` then makes a job of its own.
On files they all publish the same, right result. But in `cat reads | mpirun -n 3 env -i relay-kmer count - --histo h`, two jobs count `/dev/null`. An independent check got an empty `h` and exit code 0 in 2 runs of 3.

| Option | Result |
|---|---|
| Look for a launcher among the ancestors again | That guess was just deleted, and a container defeats it. |
| Refuse an empty `-` only without a launcher | The program starts `relay run` itself, so it would have to look before that. To wait for the first byte there hangs a writer that fills a named pipe first. |
| Refuse an empty `-` always | Chosen. It is one comparison after the copy, and also catches a launcher or container that passes on no input. |

Such jobs could also each read some records of one named pipe. The reader now holds a `flock` on it, and a second job is refused.

**Cost.** A pipeline that may have no reads needs a file. Under MPICH a hidden rank waits for ever for its pipe, and publishes nothing.
Wrappers that hide the launcher and pipe other reads to each rank are independent jobs with one output's name, and the last one wins.
