# Bug 530: the agent of a killed start answers the next job

**Open.** Nothing mixes, but the next job does not start. `tests/known_bugs/launcher/agent_of_a_killed_start_answers.sh` shows it.

With a fixed `MPIEXEC_PORT_RANGE`, the next `mpiexec` has the name of the last. If that job was killed as it gathered, its agent
lives on for a while, and tells a rank that comes before the new rank 0 of the old failure. bba8e21 does the same.
[The check of job names](../verification/job-names.md#the-tests) found it.
