# Bug 530: the agent of a killed start answers the next job

Nothing mixed, but the next job did not start.

With a fixed `MPIEXEC_PORT_RANGE`, the next `mpiexec` has the name of the last. If that job was killed as it gathered, its agent
lives on for a while, and tells a rank that comes before the new rank 0 of the old failure. bba8e21 does the same.
[The check of job names](../verification/job-names.md#the-tests) found it.

**Fix.** An agent whose processes have all gone before the job formed answers no new rank, and its rendezvous takes no more calls.
The caller then reads the invitation again.

**Cost.** None.

**Test.** `site.mpi`, which no longer waits for the old agents to end.
