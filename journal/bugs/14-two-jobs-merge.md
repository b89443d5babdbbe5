# Bug 14: two jobs became one

**Found by** the review of commit 149963b that made the first list of bugs.

**How it showed.** Two jobs with one secret file and port delivered each other's items, and exited with 0. It took only
the Slurm recipe and a lost node rank 0, a shell loop over samples, or a stranger who passed calls on from one job's
rendezvous to another's.

**Cause.** At the rendezvous, the secret was a job's only name.

**Fix.** A launcher's announcement has the job's identity: `RELAY_JOB_NAME`, or else the scheduler's job id, the
command and the working folder. The rendezvous answers another job's launcher with `OtherJob`; that one says why, once, and keeps calling.
Another job's survivor is ignored. The announcement also has the rendezvous as it was written and as it was dialled.
Unless the job has a name, one of the two must agree with node rank 0's, or the launcher fails and is told what to do.

This is in the announcement, which has a MAC, and not in the handshake. A handshake that fails can't say why, and
would have made every forwarded port look like a wrong secret.

**Loops whose jobs have one identity.** The environment can't be part of the identity: it differs between the hosts of one job,
and between a launcher and its restart from a new login. But a loop runs in one session, and there a change is the user's. So a launcher
of a job without a name leaves fingerprints of its variables and standard input in a private file for the next one of its session and
node rank, with the last job that it was placed in. The next one announces what has changed since that job, and which values were tried in between.

- It is not taken for a restart of that job, and as node rank 0 it does not take up that job's survivors.
- That alone moves the wrong answer: it may time out, and its successor then meets the others' earlier sample. So two launchers
  that had one value in their last job start no job if one has a value that the other has given up. A launcher that got SIGINT has given up nothing.

**What is left.** `known_bugs.14-loop_over_a_file` shows the first of these, and `14-loop_skips_a_sample` the third.

- *The sample is in a file that the program opens, or in a pipe that takes over 0.1 s to give its first 4 KiB.* The two launchers
  are alike in all that they can see, and one that is alike must rejoin.
- *Each launcher has a login or a container of its own.* Another login may differ in any variable, and must rejoin too.
- *A host skips a sample without starting a launcher.* That is, byte for byte, a legal job whose hosts read different shards.
- *A host times out on the first sample, or on one that has a part for each host.* That is, byte for byte, a false start that is then put right.
- *The jobs have one name.* A name is the user's word that launchers are one job, and the way out of every refusal.

**Given up.** Each of these has a twin that is promised to work, and that shows every launcher the same bytes. The twin of the first two and the last is a launcher
that is started again with the same command, as by `until relay run ...`. The twin of the third and fourth is a job whose hosts have different shards. These do not part them:

- *That the last launcher ended by itself, and was not killed.* A launcher whose ranks have crashed ends so too, and is then started again.
- *To count launchers or jobs on each host.* That was built, and refused legal jobs; see below.
- *To wait for a slow pipe.* One that stays idle, as from `ssh`, would never start its job, and two samples may begin alike.
- *To compare the files that the programs open.* Hosts of one job open different ones, and a replacement may find a checkpoint that its predecessor did not.
- *To demand a name of every job.* That refuses all of the documents' recipes, and a constant name in a script brings the bug back.

The same holds for a new job that meets the survivors of an old one with its identity: it is a restart of those hosts in all that can be seen.

**Test.** `launcher.test_two_jobs`.

**Cost.** The protocol is now `RELAY011`. A job whose hosts run different commands, start in folders with different
paths, or are in different jobs of the scheduler, needs a name. So does one that reaches node rank 0 through a forwarded
port under another `--rendezvous`. Without a name, a launcher must be started again in the same folder: from another, it
is just what the next job of a loop over folders looks like. Each is a clear error, where the other choice is a wrong
answer. A loop whose hosts are one sample out of step stays so, and every later job times out.

The announcement has grown by about 30 bytes a variable, and each launcher without a name leaves a file in `/tmp`, which later ones remove after 30 days. One
whose input is an idle pipe starts 0.1 s later. A restart from the same session is refused if a variable of the user's has
another value: [bug 178](178-restart-with-another-variable.md). A start is refused if the hosts agreed on a variable in their last job, are now to differ in it,
and one was first given the other's value and left to time out.

**Attempt to break it.** Loops that pass the sample as an argument stayed apart, and so did unnamed jobs behind a relaying
stranger. A loop over folders still merged, so the folder is now part of the identity. Loops by environment and jobs with
one name merged still, which the history above is for; every message that asks for a name now asks for one for each job. The fix had also caused
[bug 138](138-restart-outside-the-allocation.md).

The history's first form counted each host's changes, refused any two that differed in the count, and held for named jobs too. That refused legal jobs: after a false start,
from a driver that uses ssh for some hosts, in retry loops, and when another user had taken the history's folder on one host. It also refused restarts from a script on standard input, and
from two logins with one parent. The count gave way to the narrower rule above, the shell's own pipe is no input, only the launcher's own session counts, and the folder has two more places.
Each has a test in `InALoop`, but for the other user, whose case is that of a host without a history. The price is the last two kinds of merge above, and loops that give each launcher a session.

**A further attempt to break it.** The false start, the driver with ssh, the retry loops, the shared parent, and restarts from a script in a pipe, a file or a socket all work now; no other legal start was refused. The squatter's script was not rerun. A skipped sample, or a timeout on the first, still merges.
