# Bug 58: with a PID namespace for each rank, one rank's end kills the host's agent

**Found by** the review of commit 149963b that made the first list of bugs.

**Open.** `known_bugs.58-agent_dies_on_one_host` and `known_bugs.58-agent_dies_with_its_starter`, which has three hosts, show it.
The host's other ranks get `excluded` at once, even in an epoch that a rank had finished.

**Cause.** The agent lives in the namespace of the process that started it, and the kernel kills all of a
namespace with its first process.

**Tries that failed.** All were undone.

- An agent and a vote for each namespace. The quorum was then counted in containers: with 3, 1 and 1 ranks on three hosts and the
  first cut off, that one host regrouped and the two healthy ones were refused.
- To start the agent outside. Even for root, and with a descriptor of the outer namespace, `setns` fails with `EINVAL`: a process may only go further in.
- A starter that had left the job waited in `exit(0)` until the agent had ended (b6ce3cf).
- An heir for a job's only agent (b6ce3cf). The first process to take the dead agent's socket started it, and each returned to it with its ledger, its roster and its ruling.
  It said nothing until every member had returned or ended, and then failed the generation as a crash does.

**Attempt to break it.** With the last two, the bug's script passed, and so did 105 random jobs on one host with kills of starters, heirs and others. But each brought worse than the bug, which is a prompt error.

- The wait hung jobs that had no fault: beside a thread in `fgets(stdin)`, and with `MPI_Finalize` run from `atexit`. After `dlclose` it crashed.
  To wait later or flush less would mend those three, but not a program whose other ranks wait for this one's exit.
- The ledgers of ended ranks die with the agent, and the starter's always does. So the heir failed an epoch in which a rank had got `done` and left in good order, named that rank lost,
  and let the rest regroup to do the epoch again. Without the wait, a job with no fault would be open to that.
- The heir can't name a paused rank, which would never hear of it and would start an heir of its own. So it held back the news of the crash for as long as the pause lasted, without a word.
  With a pause limit the running ranks got `excluded`, and the paused one woke, regrouped as a job of one, and exited with 0.

`launcher.test_containers` fails with the wait, and with the heir's silence.

**Given up.** Three fixes were built, and each did more harm than the bug, which is a prompt error and loses nothing. No process can start another outside its own namespace, so
any agent dies with some rank, and only an heir can help. The rest of this page is why a sound heir is a new protocol and no mend.

**What it would take.** All of a host's ledgers, and the agent's votes before each is sent, in memory that every process there holds, so that an heir can read
what the ended knew, and leave word for the paused. On several hosts the processes must also keep the agent's connections open, or the others count it gone for good
before an heir can call. A host whose other processes are paused would then hide its agent's death. That changes the detector and the regroup protocol.

**A refusal was weighed too.** `join()` could compare PID namespaces and refuse. That would stop every such job, also those that finish today,
as in `launcher.test_containers`, to spare some a prompt error. It was not built. Its price was measured later: `relay-kmer count` ran on four ranks, each behind `unshare --pid --fork`,
30 times under Open MPI and 30 under MPICH. All 60 runs were right and exited with 0, and the refusal would have ended each.

**A fourth try** gave each namespace an agent again, and meant to share a node's vote among its agents. Four ranks ran on one host, once for each row:

| Killed | As it is | With the try |
|---|---|---|
| The starter | The rest are excluded. | They regroup. |
| Another | The rest regroup. | They regroup. |
| The starter and another | The rest are excluded. | They give up. |
| All but the starter | It regroups. | **It is refused.** |

A vote now dies with its rank, so the try ends a job that finishes today, and it was undone. The sharing had no effect, since each agent took itself
for a node. On one host it would change nothing anyway: the shares are equal. To leave a dead neighbour out of the quorum was not built. That agent may have
voted for a ruling which nobody else has heard of, so it needs the shared memory of votes that is described above.
