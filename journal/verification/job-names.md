# A check of which processes make a job

Of commit 76ecf4d7, on 4 cores of a busy machine. A model that had not seen the source made the trials, from the manual, and then
read the source and made the mends. The trials by hand took a few minutes. Nobody else has checked the mends, or the changed soak test.

## Tried

58 shell lines, once each, on the three hosts of `tests/site`, with real Slurm, Open MPI and MPICH. Every rank sent the number of its sample
to every other, and printed its job's size and the samples that it had received.

| What | Result |
|---|---|
| Loops in one step, with a rank that skips a later sample or is late, with and without names | Refused, or right |
| Loops of `relay run` with one name, with hosts that skip or crash, with and without `--rejoin` and a shared folder | Refused, or right |
| Two launches with one `PMIX_NAMESPACE`, in turn and at once; MPICH on one port | Separate jobs |
| `--multi-prog`, `--export=NONE`, `--mpi=pmi2`, and a heterogeneous step of two tasks | One job |
| `-pmi-port`, the two MPIs nested, and a rank of Flux, PALS, `jsrun`, ALPS, PMI or PMIx without a size | Refused |

## Found and mended

- **A wrapper under `relay run` mixed two samples in `done`,** although the program's arguments and `RELAY_JOB_NAME` carried the sample.
  Only the launchers' commands were compared, and on one host nothing was. The exit code was 2 for a loop in which a rank skipped the first sample, and 0 with one program a rank.
  Now each process's own command and name are compared too, by its agent and at the rendezvous. That also binds spares and replacements.
- **`srun relay run -n 2 PROGRAM` ran a job for each task, and exited with 0;** with `-n 1`, jobs of one. It now needs `--nodes`.
- **A rank without its size was a job of one** if it was `SLURM_PROCID` or `OMPI_COMM_WORLD_RANK`, and so was MVAPICH's. A rank above 0 is now refused, and MVAPICH is read.

## Found and left

- A rank that misses the very first job mixes, if neither name nor command carries the sample. A `relay run` that times out on the first job is such a rank, and all exit with 0.
- So does a process that joins several jobs in turn and skips one. The manual now says both.
- Behind `env -i`, each rank is a job of one. `srun -n 3 mpiexec -n 1` and an MPI nested in itself make separate jobs, as they do for MPI.
- Under `relay run -n 1 mpirun -n 3`, one process is a job of one and two are refused. The exit code is 2.
- **Bug 530,** which bba8e21 has too. With MPICH on a fixed port, the agent of a start that was killed answers the next job's early ranks, with the old failure. Nothing mixes, but that job does not start.

## Two failures of tests

**`independent.soak.Rehearsal`.** The cut of hosts 3 and 4 comes about a second after the regroup that follows host 1's power loss. If that regroup is late,
each side has two of five nodes, both are rightly refused, and a new job starts. The planted `both_sides_go_on` was then the only side to go on.
Nine plain runs passed, and so did four with host 1's return delayed. With the cut about 1.5 s earlier, the job restarted and the plant was missed, at this commit and at bba8e21 alike.
The record of the first failure was not kept, so this matches its symptoms and no more. The plant now stands beside a generation that finished an epoch, in any job.
It is noticed in all 15 records, and in none once the checker's rule is taken out. The faults, times and seed are unchanged.

**The missing refusal under nested MPIs.** MPICH's `mpiexec` died of SIGPIPE, without any output, in 8 of 600 runs of `sh -c 'echo refusal >&2; exit 2'` with
`/dev/null` as input, and in none of 600 with an input that stayed open. The test already reads the refusal from a file. 84 nested runs all showed their text.

## The tests

Slurm's test of a killed job's invitation no longer meets that file, since the step is now part of its name. One under MPICH on a fixed port does.
Its second run failed, which is how bug 530 was found. That sequence is now the bug's case, and the site's test waits until only the file is left.
A selection of 22 tests passed twice in a row with one home folder, in which they left 8 records of names.
Nine scripts in the tests that give ranks different arguments now say so, and assert the same.

## Not tried

Real Flux, PALS, `jsrun`, MVAPICH and Open MPI 5; NFS; a job that Slurm queues again. A launcher that rejoins is held only to the launchers' command, not to that of the other hosts' processes.
