# `relay run` exits with 0 only if every rank joined and finished, and nothing had to be killed

## The problem

The launcher tried to be kind twice. It let a program that never joins succeed, and it let a script leave a monitor running.
So it had to guess whether a rank that had not joined had meant to, and whether a leftover process held output. It took a census of `/proc` at the join, followed pipes and
FIFOs, read memory maps and counts of written bytes, and sampled who was asleep. Each attack on that found another form: the entries of
bugs [12](bugs/12-output-filter-is-killed.md), [136](bugs/136-harmless-leftovers.md), [324](bugs/324-detached-program.md) and
[327](bugs/327-more-hidden-failures-to-join.md) list them. A sleeping helper and a monitor look the same up to any moment, so no look can be right.

## The rule

Every rank must join and finish, or be made up for. The launcher is a subreaper for its whole life, so every orphan below it becomes its child.
Once the ranks are reaped, "is anything left?" is one `waitid`, which no new session, closed descriptor or quick fork escapes.
It waits `--exit-timeout` for that, then names and kills what is left, and fails. `/proc` is needed only to find the ids.

The sources lost about 750 lines and gained about 220. The launcher no longer reads `/proc` while ranks wait to join, or polls at the end. No speed was measured.

| The former expected failure | With the rule | By which half |
|---|---|---|
| A fork that sleeps for 40 s, then writes | OK | The wait |
| A helper that writes a line a second for 40 s | OK | The wait |
| A detached program, under a launcher that began with a child | Fails, as it should | Every rank must join |
| A program in another network namespace, whose wrapper ignores its code | Fails, as it should | Every rank must join |
| A `tee` that a 45 s monitor holds open | 0 | The wait |
| An endless monitor beside a finished job | 1 | Now the rule, and the error says what to do |

## The options

| Question | Chosen | Not chosen, and why |
|---|---|---|
| `relay run -n 2 hostname`, or `--help` | It runs, prints, and exits with 1 and one line. | Success if no rank at all has joined. That is just how bugs 324 and 327 look from the launcher. A switch for it would be used to quiet the error. |
| How long to wait | 60 s, for failed jobs too. The old rules gave a filter 32 s, so every filter that finished still does. | For ever, as a shell's pipeline does: a forgotten monitor would hold an allocation. A shorter time after a failure would cut off the log that tells why. |
| A filter in a group of its own that is late | Killed like the rest. | Left to finish, as before. Then output changes after the launcher has ended, perhaps during the next try. |
| Children that the launcher had from the start | They, and orphans in their process groups or the launcher's, are not the job's. Every rank has left that group. | Counting them: the `tee` of `relay run > >(tee log)` is such a child, and waits for the launcher. Forking a childless launcher would be exact, but the process that users stop and signal would no longer be the agent. |
| Spares, hung ranks that were made up for, and a group killed for `--restart` | They don't count as killed. | Counting them would fail every job that has an unused spare. |
| A second program that tries to join | It fails the rank, now also if the first was started by `exec`. | Dropping that check. The launcher sees the call, so it is no guess, and `a; b; true` would succeed without `b`. |
| No subreaper, as under some emulators | An error at the start. | Falling back on process groups, which is the old hole. |

Adopting orphans also gives the launcher the exit code of a program that outlives its wrapper. It used to be lost, and now counts.

A first trial listed the launcher's children by their parent in `/proc`, and killed them one by one. The final code asks `waitid` about each id instead, so that a `/proc`
of another PID namespace can't make it kill a stranger or miss that something is left. It kills each orphan's group too, which a process that keeps forking can't outrun.

A wrong guess was that only the launcher's own tests relied on the old kindness. The fault scenario `crash-leaving-a-child` failed after 61 s: every rank leaves a sleeping fork, and
it expected 0, which is bug 12 itself. Its forks now end once every client has, so they can hide the same crashes, and it still demands 0.

## What the rule does not say

- Each launcher answers for its own host. A crash after the last epoch shows in that host's exit code only.
- If an inherited child makes a daemon with a new session while the job runs, or a launcher that is process 1 adopts a stranger, that counts as left by the job. It errs towards failure.
- Work that a rank hands to a process that is no descendant, such as a container daemon, is not awaited.
- A launcher that dies of SIGKILL can do nothing, so [a program with neither its group nor its descriptors](bugs/382-rank-outlives-its-launcher.md) runs on. That is now stated as a fact.
- It does not end [bug 135](bugs/135-hung-rank-on-several-hosts.md). The rule begins when the ranks have ended, and that rank has not.
