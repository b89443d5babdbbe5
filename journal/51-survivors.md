# Keeping survivors alive under other launchers

## The problem

Relay's survivors can regroup only if their launcher lets them live. We ran `relay-bench --recover`
with six processes on three hosts, sent one SIGKILL in mid-epoch, and counted the survivors that
verified the phase. This Slurm had `KillOnBadExit=1` and `WaitTime=1`. "Shell" means that each process
ran under a shell that waited for it and passed on its exit code. Most rows are one run.

| Launcher | Flags | Verified, of 5 | The launcher |
|---|---|---|---|
| Slurm 22.05 | none | 0 | exits with 143 |
| | `--kill-on-bad-exit=0` | 0 | exits with 137, after `WaitTime` |
| | **that and `--wait=0`** | 5 | exits with 137 |
| Open MPI 4.1.4 | none | 0 | exits with 137 |
| | `--enable-recovery`, on one host | 5 | exits with 0 |
| | `--enable-recovery`, with or without a shell | 5 | hangs |
| | `--mca orte_abort_on_non_zero_status 0` | 5 | hangs |
| | **that and a shell** | 5 | exits with 0, as it does when all run `false` |
| MPICH 4.0 | none | 0 | exits with 255 |
| | `-disable-auto-cleanup` | 4 | kills the dead one's neighbour, and exits with 9 |
| | `-disable-auto-cleanup`, on one host | 0 | exits with 9 |
| | **a shell**, with or without that flag | 5 | exits with 137 |

Then we killed everything on one host, the launcher's daemon included. With `--no-kill`, Slurm let the
job finish. Without it, Slurm ended the job, and so did both MPI launchers with every flag above that
we tried.

## Wrong guesses

We expected the flags that the manuals offer to be the answer: `--enable-recovery` and
`-disable-auto-cleanup`. The first looks right on one host, and fails only on several. Both launchers
treat a signal more harshly than an exit code, and a shell hides the difference.

## What we did not build

`Job::join()` could fork, and leave the parent to play the shell. But the program may have threads or
an MPI library by then, and its process id would change under it. One more word on a command line
costs less.

With these flags, no launcher's exit code says whether the job recovered, so the
documents tell users to judge by the output.
