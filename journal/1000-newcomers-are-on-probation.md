# How can broken newcomers be kept from ending a job? They are on probation until the next commit

**The problem.** Four firewalled hosts, which a supervisor restarted, cost a job of three hosts four regroups and three timeouts after every commit.
Twelve short phases did not end in 170 s. With `max_regroups` at 3 or less, they ended the job.

| Option | Why not, or why |
|---|---|
| The newcomer's launcher waits before it applies | It is a new process each time, and a broken host can't be trusted to wait. |
| Each agent remembers who failed | Agents would differ on `max_regroups`, and one that joined later would know nothing. |
| Count commits, not time | Agents hear of commits only at a regroup, and a phase may take a millisecond or an hour. |
| Keep a failed applicant out of every regroup | A replacement that is merely killed twice would leave its seat empty. |
| **The roster says who is on probation, and how often each launch rank has failed** | It is decided with the succession, so all agree. |

The rules, for jobs with a `Checkpoints`:

- A regroup that drops only newcomers on probation doesn't count against `max_regroups`, and is made even at the limit.
- So that this can't loop, new hosts wait for progress after three regroups without any.
- Only new hosts are on probation. Replacements were too at first, but then a slice that always kills its process no longer ended the job at `max_regroups`. `--max-restarts` limits them.
- The job stops for a failed applicant only after 1, 4, 16 s and so on. Each agent times that by itself, since it decides nothing.
- Hosts that have failed less get in first. One that is backing off is no heir for `relay drain`. One that has failed stays out of a hand-over that has another heir.
  A host with SIGTERM still tries it as a last resort, since its state would otherwise be lost for certain.
- Of two hosts, one on probation loses the tie. The order is fixed by the roster, so any two quorums of a generation still meet.
  At first only the rule for a quorum knew that, and an independent check had a dead link name the winner, which ended the job. Now the agents are numbered that way, so every rule follows.

With them, the job above ends after 48 s.

[Bug 1302](bugs/1302-newcomers-end-a-job-without-checkpoints.md) has the rules for a job without a `Checkpoints`.
