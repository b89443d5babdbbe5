# What does a real site have that namespaces lack?

## The problem

Relay's tests make hosts of namespaces, which share one kernel's file cache and have no RDMA. A trial with Debian's kernel under QEMU, a real NFS
server and Soft-RoCE showed faults that a user would meet on the first day. That trial is now `scripts/test guest`. It is not in CI, since it
fetches a kernel and needs QEMU.

## NFS remembers that a name was missing

A client that has looked for `~/.relay` in vain believes so until its record of the *parent* expires, which is up to 60 s for a quiet folder.
Relay already opened `~/.relay` to refresh the names in it, but not when that folder was itself the missing name. So a user's first job stalled,
and a program that called `os.path.exists(directory)` was told that its directory was not shared.

| Option | Verdict |
|---|---|
| Every rank calls `mkdir`, which always asks the server | It would make a checkpoint directory on a host that does not share it, and hide the mistake that the check is for. |
| Tell users to mount with `lookupcache=positive` | They don't own the mounts. |
| **On ENOENT, open the nearest folder that is there, and look again** | An open makes the client check the folder. It costs nothing where the name exists. |

With `acdirmin=60` on NFS 3, both cases of `tests/guest/nfs.sh` failed before and pass now. NFS 4 and Lustre were not tried.

## RDMA pins memory

These are the largest `VmPin` of a process with one conveyor, over Soft-RoCE.

| | UCX 1.13 | UCX 1.22 |
|---|---|---|
| UCX's defaults, 2 or 4 nodes | 65 to 75 MiB | not run |
| A receive queue of 256, and pools that grow by 64; 2 nodes | 3.9 | 4.4 |
| ... 4 nodes | 3.9 | 5.9 |

Those are now Relay's defaults, and the environment overrides them. What they cost in speed on a real card is unknown. We first passed them to 1.13 without
their `IB_` prefix, as its TCP settings must be. UCX took them without an error and ignored them, which only `VmPin` showed.

Under the kernel's default limit of 8 MiB, a job hung inside UCX. So Relay asks beforehand for 16 MiB a conveyor, which leaves the pools room to grow. It maps that much
with `MAP_LOCKED`, since the limit alone does not say whether the process is exempt. That is a rule and no proof: more ports, or an MPI in the same process, pin more.

UCX 1.13 aborted a job of two processes in the one run that we made before the change, on Linux 6.12. After it, on Linux 6.1, 11 jobs of two or four processes all passed. Three jobs with
the old pools passed there too, so the kernel may be the difference, and we don't claim that it is mended.

## Launchers

- **`srun -n 3 --pty bash`** leaves the step's variables at the prompt, but tasks 1 and 2 have read an empty input and gone. Ignoring every step with `SLURM_PTY_PORT` would make
  `srun -n 3 --pty PROGRAM` three silent jobs of one. A prompt puts each command in a process group of its own, so the step is ignored only in task 0, and only outside the task's group.
  If a wrapper fools that, the other tasks time out, and the step fails.
- **Names with only IPv6** (bug 426). Rank 0 listens on `::` if its own name has no IPv4 address. Other jobs listen as before, after one more lookup. Hosts that all have one name still need `RELAY_INTERFACE`.
- **`mpiexec -pmi-port`** (bug 427) gives the size only to a client of PMI, and a program's own MPI may want that connection. It is refused, and the error names the flag.
- **Intel MPI 2021.17** started jobs of four on one host, twice in a row. With one of three ranks killed, the others resumed and verified the phase, with and without `-disable-auto-cleanup`, and with and without
  the shell. An earlier trial needed the flag, so the recipe has it.
- **`--oom-kill-step=0`** is from the documents of Slurm 24.11. Debian's 22.05 lacks it, so it was not run.

## Packages

The sdist had no C++. `packaging.pip` now installs from it, with the checkout deleted, and `packaging.debian` runs the main job from CPack's package.
