# A job of one is asked for

**Problem.** Under `mpirun -n 2 unshare --pid --fork --mount-proc env -i PROGRAM`, each rank was a job of one, and the exit code was 0
([bug 912](bugs/912-rank-behind-env-i-is-alone.md)). Such a rank sees what a program sees that was typed at a container's prompt.
The two looked alike only because both got a job by default.

| Option | Result |
|---|---|
| Look for a launcher among the ancestors, and in Slurm's control groups | This was the old code, of about 60 lines. It was mended three times, and a container with its own `/proc` still got past it. |
| Warn | The answer stays wrong, and the exit code 0. Not built. |
| Refuse a process that sees no launcher, unless it asks | Chosen. It needs no search. |

**How to ask.** `RELAY_LAUNCHER=none` is for whoever starts the program, and the refusal prints that line with the process's own command.
`JobOptions::may_run_alone` is for a program to which several lone copies do no harm. Under a launcher it changes nothing.

**What stays.** The test for torchrun's, Horovod's and POE's variables was to go too, since those ranks see no launcher and are now refused anyway.
But under `srun -n 1 torchrun`, every process sees a launcher of one task, and would be a job of one. So it stays, for that and for `relay run`.

**Cost.** `./program`, a notebook and a batch script without `srun` need the variable. So does a member's helper with a cleared environment.

`relay-kmer` and `relay run` are typed without a launcher, so they can't refuse. Behind `mpirun env -i` the search used to stop them,
and now each copy runs a whole job, as it always did in a container.
