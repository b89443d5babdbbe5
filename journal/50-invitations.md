# Finding each other without `relay run`: one invitation

## The problem

Under srun, mpirun or mpiexec a process knows its rank and the job's size, and nothing else. There is
no Relay launcher on its node, no agreed address and no secret. Inside an MPI program it is the same,
for any communicator.

## Getting the first word across

Only one thing has to travel by other means: rank 0's address and a new secret. We weighed these,
and built the last two.

| Option | For | Against |
|---|---|---|
| PMIx | No shared folder. | MPICH's mpiexec does not speak it, srun needs `--mpi=pmix` and a site that built it, and the core would gain a library. |
| PMI-1 on `PMI_FD` | No library. | Open MPI lacks it. A process has one such conversation, which its MPI library may want. |
| A port worked out from the job's number | Nothing to share. | Ports collide, and nothing in Slurm's environment is secret. |
| **A private file in a shared folder** | One way for all three launchers, with no flags. | Needs the folder, and a name for the job. |
| **A broadcast that the caller supplies** | Any communicator or runtime, and MPI stays in a header. | The program must be changed. |

An allgather would have given a group its whole roster at once. With a broadcast, groups and launchers
share all the code after the first word, and a missing rank is named by Relay's own timeout.

Slurm and Open MPI name the job in the environment. MPICH does not, so we read mpiexec's address from
the command line of its proxy, an ancestor of each process.

**Old files** are not told apart by their age, since clocks differ. Each job has a new secret, so an
old file leads nowhere, and a reader goes on reading until some rank 0 has answered.

## Who serves a node

At first a second pair of classes did that, inside `Job::join()`: the *muster*. Since [each node has an agent](80-one-agent-a-node.md), there
is one mechanism. The agent is started by whoever first binds a local socket named after the secret. That needs no local
rank, and it defines a node as exactly those processes that can reach each other's local sockets.

## Numbers

Each node was a network namespace with 16 processes, all on 32 cores that others were using too. The
time runs from starting the first process until the last has decoded the roster and exited. Two runs:

| Processes | Muster | `relay run` |
|---|---|---|
| 256 | 0.25 s, 0.24 s | 0.16 s, 0.26 s |
| 1,024 | 0.71 s, 0.57 s | 0.68 s, 0.67 s |
| 4,096 | 2.3 s, 3.2 s | 2.6 s, 2.7 s |

## What went wrong

- When a start failed, srun killed the process that was to print the reason, because another had
  already exited. Rank 0 now logs the reason before it tells anyone.
- An MPICH program hung after joining. It was in `MPI_Finalize`, and with `UCX_TLS=tcp,self` a program
  of one broadcast and no Relay hung there in 5 runs of 5. With MPICH's defaults, none of 15 did.

## Limits

- Every process reads the file, not one a node: it needs the secret to call its steward. While rank 0
  is late, that is two tries a second from each. No real file server has been measured.
- A rank that comes after the start has failed waits out its own timeout.
