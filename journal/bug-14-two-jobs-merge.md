# Bug 14: two jobs became one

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

**What is left.** The bug is still open for jobs without names that differ only in their environment or input, and for
jobs that were given one name. `known_bugs.14-loop_over_a_variable` shows it. What was considered:

- *The environment as part of the identity.* It differs between the hosts of one job (`HOSTNAME`, `SLURM_PROCID`, the
  variable that holds the node rank), and between a launcher and its restart from a new shell. `SAMPLE=1` on one host
  and `SAMPLE=2` on another is a legal job whose hosts read different shards. It is also, byte for byte, a loop that is
  out of step, so no rule can allow the one and refuse the other. Input can't be seen at all.
- *A launcher that no running job admitted waits for the next.* That keeps this loop in step, but a true restart that
  comes too late would then join the next sample's job. It moves the wrong answer.
- *Every job of several hosts must have a name.* That refuses all of the documents' recipes, and a constant name in a
  script brings the bug back.
- *A name does not replace the command.* Then hosts with different commands could not make a job.

**Test.** `launcher.test_two_jobs`.

**Cost.** The protocol is now `RELAY011`. A job whose hosts run different commands, start in folders with different
paths, or are in different jobs of the scheduler, needs a name. So does one that reaches node rank 0 through a forwarded
port under another `--rendezvous`. Without a name, a launcher must be started again in the same folder: from another, it
is just what the next job of a loop over folders looks like. Each is a clear error, where the other choice is a wrong
answer. A loop whose hosts are one sample out of step stays so, and every later job times out.

**Attempt to break it.** Loops that pass the sample as an argument stayed apart, and so did unnamed jobs behind a relaying
stranger. A loop over folders still merged, so the folder is now part of the identity. Loops by environment and jobs with
one name merge still; every message that asks for a name now asks for one for each job. The fix had also caused
[bug 138](bug-138-restart-outside-the-allocation.md).
