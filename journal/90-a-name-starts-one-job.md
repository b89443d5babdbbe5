# A name starts one job, once

## The problem

Two jobs could become one, mix their items and end with `done` (bugs [14](bugs/14-two-jobs-merge.md), [300](bugs/300-loop-inside-a-step.md) and 421),
a restart could be taken for a new job (178), and one job could become several ([350](bugs/350-inner-launcher-ignored.md)). Under Flux, PALS and `jsrun`,
whose variables Relay did not read, each rank was silently a job of one.

The cause is that a loop's next sample and a restart are the same event to an observer: the same user starts the same program on the same host.
Relay told them apart by fingerprints of variables and standard input, and by notes that the library wrote to `/tmp` before `main()`.
That was narrowed four times. Each attack found another loop that mixed, or another legal job that was refused.

## Options

| Option | What speaks against it |
|---|---|
| Narrow the guess a fifth time | `for s in A A B B` with one killed program is identical to a second try. No observation separates them. |
| Demand a name, and nothing else | `export RELAY_JOB_NAME=run7` above a loop is the obvious way to obey, and mixes as before. |
| Count the programs of each rank | A program that dies before it has loaded Relay is not counted. |
| A name that can be used only once | A restart needs a flag, a loop needs its sample in the name, and each job leaves a file. |

The last was chosen. A loop with one name now fails at its second sample in every run, with no fault, so its author learns of it long before a rank is lost.
What remains is a rank that misses the very first job, when neither name nor command carries the sample. No process has then seen anything amiss, and MPI mixes there too.

## What each part is for

| Part | What it stops by itself |
|---|---|
| The record of a spent name | Any mixing from the second job on, also after every process was killed. |
| One command | Mixing in the first job, if the sample is an argument. A name does not switch this off, since a constant name is the very case. |
| `--rejoin` | The next sample entering a job that still runs, from a host that has no record. |
| Refusing launchers that disagree | Each task of `mpirun -n 1 srun -n 2` being a job of one. |

## Decisions within it

- **When a name is spent.** Under `relay run`, as the job forms. Spending it at the first try would also stop a host that timed out on the first sample, but every
  mistyped address would then cost a new name on all hosts. In a step, a start that fails spends it too: there the ranks go on one by one, and a new step is cheap.
- **`--rejoin` starts no second job.** Otherwise one exported variable would undo the rule. Each launcher tells the rendezvous whether its host has the record, and one is enough.
- **The secret is part of the record's key.** Jobs with different secrets never meet, so refusing them gains nothing.
- **No fallback folder.** A launcher that can't write its record refuses to start. With a fallback, the rule would hold or not by accident.
- **MPICH's host and port** name the invitation, since they are unique while `mpiexec` runs. The record's key adds the birth of the host's proxy, or a second launch on a fixed port would be refused.
  That differs by host, so the first process on each host keeps the record. Asking the proxy for its unique name over `PMI_FD` was not tried, since an MPI library in the process owns that conversation.
  With `-pmi-port` there is no size in the environment, so bug 427 stays a refusal.
- **Nested launchers.** Refusing every disagreement would refuse `salloc mpirun`, whose daemons are tasks of an `srun` with other ranks. The variables alone can't tell that from `mpirun srun`.
  So Slurm's step is dropped only on evidence: `SLURM_TASK_PID` is visible, and began without the other launcher's variables. The old walk through the ancestors took what it could not see as an answer. Now that is a refusal.

## What failed

- The first draft let a rank refuse whenever it saw the record. But rank 0 writes that when all have arrived, and a rank may look again before it has read its agent's answer.
  It would have refused its own job. This was found by reading. A rank that has a live channel to an agent now waits for that.
- A rank 0 that was refused did not at first mark the name as spent. After rank 0 was killed as it waited, a test's other ranks followed the stale invitation for the whole start-up timeout.
- Comparing only one variable with those of Slurm's task refused `mpirun` in an allocation that had inherited the same `OMPI_COMM_WORLD_SIZE`. The rank's variables are compared too.

## Cost

The library, the launcher and the bindings lost about 1,000 lines and gained 570.

Each job leaves one file of one byte, or one for each host under MPICH, and deletes those over 30 days old among a 256th of the folder. The time that this takes was not measured, on a local disk or on NFS.
Flux, PALS, `jsrun` and Intel MPI were tried only by setting their variables.
