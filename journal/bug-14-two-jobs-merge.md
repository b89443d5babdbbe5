# Bug 14: two jobs became one

**How it showed.** Two jobs with one secret file and port delivered each other's items, and exited with 0. It took only
the Slurm recipe and a lost node rank 0, a shell loop over samples, or a stranger who passed calls on from one job's
rendezvous to another's.

**Cause.** At the rendezvous, the secret was a job's only name.

**Fix.** A launcher's announcement has the job's identity: `RELAY_JOB_NAME`, or else the scheduler's job id and the
command. The rendezvous answers another job's launcher with `OtherJob`; that one says why, once, and keeps calling.
Another job's survivor is ignored. The announcement also has the rendezvous as it was written and as it was dialled.
Unless the job has a name, one of the two must agree with node rank 0's, or the launcher fails and is told what to do.

This is in the announcement, which has a MAC, and not in the handshake. A handshake that fails can't say why, and
would have made every forwarded port look like a wrong secret.

**What is left.** Jobs without names that have the same command, id, secret and address, and differ only in folder,
environment or input, look exactly like a launcher that is started again. The folder and the environment can't be part
of the identity, since they differ between the hosts of one job.

**Test.** `launcher.test_two_jobs`.

**Cost.** The protocol is now `RELAY011`. A job whose hosts run different commands, or are in different jobs of the
scheduler, needs a name. So does one that reaches node rank 0 through a forwarded port under another `--rendezvous`.
