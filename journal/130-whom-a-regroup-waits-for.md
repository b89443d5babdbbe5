# Whom does a regroup wait for? Only for a replacement that a launcher is starting

**The problem.** A job of 100 short phases on eight hosts, with a process killed every 2 s under `--restart`, ended with `the committed state is gone`
([where copies go](95-where-copies-go.md)). Two rules did that together. A rank got ten restarts in its life, however far the job had come. And `--restart` made every
regroup wait 10 s until the job had its size back, also when no launcher was starting anything. So the eleventh death of a rank stopped the job for five more kills, which is more than its copies.
The same wait was paid for every host that died with its launcher.

**Options for the wait.**

| Rule | Why not, or why |
|---|---|
| Never wait | A list takes 0.3 s, and a small program has joined by then. One that imports large libraries would miss the regroup, and without a later loss it would never get in. |
| Never wait, and regroup again at the next commit for whoever has come | That is a second restore for each loss, while a restore moves every entry. It does nothing for a program without a `State`. Not built. |
| A shorter wait for all | With 0.5 s the job had ended rightly. But any one figure is too short for a slow program, and idle time for a dead host. |
| **Wait while some launcher is starting a replacement, for at most 10 s** | The launcher knows, so nobody guesses. It is one rule for all programs. |

Each agent's report has `expects_applicant`. The launcher sets it from the moment that a member's program has gone without choosing to, until its replacement has joined.
It does not wait for the exit status, since the kernel gives that only after it has freed the process's memory. The flag travels in the report that has the exit, so no agent hears of one without the other.
I first wanted the launcher just to hold back its own agent's readiness. But a host without survivors does not know that the program has asked for no wait.

A wait that the program or `RELAY_REPLACEMENT_WAIT_S` gives means what it did. That is now the way to wait for a launcher that a supervisor starts again.

**Restarts.** A rank's count starts again if the process that died had seen the job progress, in the sense of `max_regroups`. It says so in the memory that it shares with its agent.
The roster's count of fruitless regroups would not do: it learns of progress only at the regroup after the death, and the launcher must decide before that.
A rank that dies at once, or in a slice that always kills, still stops at the limit.

**What they gain.** With both rules and nothing else, the job ends rightly after 198 s, where it had lost its commit. They were not timed apart.
That is one commit for each kill. [Sending less](131-copies-of-what-changed.md) does the rest.
A host that is killed in the middle of a phase of `relay-bench --resume` now makes it 1.22 times as long, in one run.

**Left, in order.**

1. Admit a late replacement at the next commit. It needs a way for an agent to tell its processes that someone waits, and pays once a restore moves only what was lost.
2. The simulator of agents gives only explicit waits. The new rule has unit tests (`AgentWithoutReplacement`) and tests with real launchers.
3. A refused allocation still aborts the job. Only a process that the kernel kills for its memory is a loss that the others survive.
4. `copies`, the directory and `max_regroups` can't be set from the launcher. The trap is the directory: a program may have several `Checkpoints`, as `relay-kmer` has, and they must not share one.
