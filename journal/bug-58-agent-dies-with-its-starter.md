# Bug 58: with a PID namespace for each rank, one rank's end killed the host's agent

**Cause.** The agent lives in the namespace of the process that started it, and the kernel kills all of a
namespace with its first process. No process can leave one.

**Fix.** The agent's socket is named after the PID namespace too, so each namespace has its own. A node is now
told by the host's network namespace and address instead of by its agent, so the containers still share
memory, and a commit's copies still go to another host. Each agent has a vote.

**Test.** `launcher.test_side_agents`, `Containers`.

**Cost.** Only with such containers: an agent for each rank, which counts towards the limit of about 2,000; a
majority that is counted in containers, in which one that was killed counts against the survivors, so that a
job of two that loses rank 0 needs `allow_minority`; and ranks that can't tell that they share cores.
