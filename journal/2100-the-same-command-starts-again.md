# The same command starts again, if the directory knows its name

**The problem.** A supervisor can only repeat its command. After all hosts were preempted, that was refused with "no job to rejoin", since
[a name starts one job](90-a-name-starts-one-job.md). So was every host after a loss of the quorum. And `--rejoin`, which a supervisor needs from the start,
made node rank 0 [listen for a running job](bugs/1562-first-hosts-all-return-at-once.md) before each first start.

**The rule.** Node rank 0 writes an empty file into the directory of commits, before the job can form. Its name stands for the secret, the job's name and the command.
With `--resume=any`, a launcher that sees the file may help to start another job of that name. All launchers of that job must see it.

That one file answers three questions.

| Question | Answer |
|---|---|
| Is the directory shared? | Only node rank 0 wrote the file, so whoever sees it shares the directory. |
| Is this a first start? | It is if the file is absent and could have been written. No job can then be running, and nobody waits. |
| Is it a loop's next sample? | Another command has another file, and is refused as before. The `Checkpoints`, which needs a name, tells apart those with one command. |

The rest was there. Each job draws a key. A start needs all `--nodes`, or `--min-nodes`, which is over half. A restore replaces the claim before it reads a commit, and a commit under an old claim is not published.

## Options that lost

| Option | What speaks against it |
|---|---|
| A count of tries in the name, as with Slurm's `SLURM_RESTART_COUNT` | Hosts that are restarted one by one have different counts. |
| Start at once, and let the claim end the old job | One restarted host could end a healthy job. |
| Each host writes the file | Hosts with disks of their own would each see one. |
| Start afresh if the directory has no file | A file system that is not mounted yet looks the same. |
| Start a rerun with any majority, without `--min-nodes` | A program may count on its size, and a rerun should not differ from a first start in that. |

## A job that has grown

The first version counted only `--nodes`. Take a job that began on 2 hosts and has grown to 5. If the first two were cut off and restarted, they were all of `--nodes`, and took the directory from the other three.
A count of added hosts in the directory would block the rerun for ever once those are gone. A lock on a file would too, under NFS 3, if its holder never comes back.
So an added host touches a file twice a second, and node rank 0 of a rerun counts those that change within 2.5 s. A job that never grew has no such files, and does not wait.
A paused host is not counted. The claim keeps that case right, but it ends the old job.

## Figures

A program of one epoch with `--checkpoint-dir`, all launchers on two cores of a busy machine. Milliseconds from the first launch to the last exit, three runs in turn.

| | 4 hosts | 64 hosts |
|---|---|---|
| Before, no flag | 49, 44, 30 | 1,381, 1,129, 1,062 |
| Before, `--rejoin` | 3,337, 3,342, 3,339 | 6,713, 6,568, 6,536 |
| Now, no flag | 50, 51, 62 | 1,086, 953, 1,046 |
| Now, `--rejoin` | 54, 41, 42 | 1,076, 1,068, 1,039 |
| Now, `--resume=any` | 33, 49, 78 | 1,123, 995, 1,008 |
| Its rerun | 3,333, 3,331, 3,347 | 6,598, 6,613, 6,572 |

A phase of 9 s on four supervised hosts ended right after 14.1 s when all had notice at 6 s. It took 14.9 and 15.6 s when two and three were killed at 3 s.

**Cost.** A rerun still listens for the old job, which takes 17 s at 256 hosts. `--rejoin` without a directory waits at a first start as before.
It no longer waits if all the first hosts return at once with empty disks and are given a directory that their job did not have.

**Tests.** `launcher.test_reruns`, and `site.requeue` with a real Slurm.
