# Leads on launchers that led to no fix

All runs were on four cores of a busy machine.

| Lead | What was done | Result |
|---|---|---|
| `relay-kmer` once gave no output under kills. | 133 jobs of four ranks, of which one to three were killed at a random time after the job had formed. | All had the right histogram. |
| A kill after publishing makes `relay run` fail. | The same jobs. | Two exited with 137. To the launcher, that is the same run as one whose rank is killed between its last epoch and writing its own part of the result, which must fail. To tell them apart, the program would need a new call. It is [bug 1106](../bugs/1106-late-kill-fails-the-job.md). |
| Other ways from a shortage to an abort. | 72 committing jobs with a lowered limit on descriptors in one process, and 36 with one on memory, beside a kill. | All went on. |
| `launcher.test_notice` once failed in CI. | 45 runs of its 20 cases, up to 12 at once, beside 10 or 12 spinning processes. | None failed. The failure's output was not found, so its cause is unknown. |
| `ucx-tcp` is installed after the tests, and a rank hangs under `stty tostop`. | Read. | Both had been mended, and have tests. |
| Over RDMA any host can crash a process, and UCX waits for memory that it can't pin. | Not run, for want of such a fabric. | Both are inside UCX. Relay checks `ulimit -l` first. |
| Before Linux 5.9 a local user can tie up threads, and a handshake lets the secret be guessed offline. | Not run. | The first needs such a kernel. The second needs a secret that is not random, or a new handshake to mend it. |
| Open MPI and MPICH end a job with a host, and `srun --no-kill` exits with 0 when all nodes are lost. | Read. | Those launchers do so by themselves, with no process of Relay's left to say otherwise. `relay run` does neither. |
