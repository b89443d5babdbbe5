# Start-up: two rounds through one meeting point, and a launcher that leaves nothing behind

## The problem

Up to 16,000 processes on 1,000 hosts must learn each other's addresses. Launchers start in any
order and hold unequal numbers of processes. A start that fails must say who is missing, and a
launcher that gets SIGKILL must take its processes with it. Once the job has formed, no launcher may
matter to any process but its own.

## The rendezvous

Each launcher has an *agent*, which serves its own processes over a local socket and has one
connection to the *meeting point* in node rank 0's launcher. `src/rendezvous/messages.hpp` has the
exchange.

- **Two rounds, not one.** A process gets `RELAY_RANK` before it starts, and with unequal `-n` a
  launcher can't work its ranks out alone. The first round also hands out a random run id. It
  narrows the secret, so two runs with one secret file can't hear each other.
- **Enrolments go up as they come**, not as one batch a node. The meeting point then always knows
  exactly who is missing, and needs no roll call when time is up.
- **The meeting point has no clock.** A launcher whose time is up says so, and all are told who is
  missing. With a clock at the meeting point, a launcher that started earlier would time out first,
  knowing nothing. If no answer comes in 2 s, node rank 0 is the one named.
- **An early exit counts only once somebody waits.** So `relay run hostname` just runs.
- **The roster reaches a process as a descriptor** of shared memory. Sent as bytes, it would be
  copied once for each process, which is quadratic in the launcher's memory. For the same reason,
  only the first member of each node reports the new roster after a regroup.

One launcher on 32 shared cores, 16 processes to an emulated node, from start to exit. One run each:

| Processes | `true` | Enrol, decode the roster and exit |
|---|---|---|
| 4,096 | 0.6 s | 1.3 s |
| 16,000 | 2.8 s | 11.7 s |

The last figure grows faster than the job. Every process decodes the whole roster, which is
quadratic on one host; we have not profiled how much of the time that is.

## Leaving nothing behind

`PR_SET_PDEATHSIG` reaches only direct children, and a child is often a wrapper script. We weighed
these for the rest, and built only the last:

| Option | Why not |
|---|---|
| A cgroup or a PID namespace | Needs privileges that users of a cluster lack. |
| A guardian process that kills a list of groups | It can be killed along with the launcher, and a listed number may have gone to a stranger. |
| A guardian that leads one group of all the children | It can be killed too, and one dead wrapper's program can't be singled out for `--restart`. |
| **A pipe whose readers ask for SIGKILL in place of SIGIO** | Chosen. |

Each child leads a process group and holds a reading end that the group owns. When the launcher's
writing end closes, for whatever reason, the kernel kills the group (`src/os/lifeline.hpp`). A Relay
process that has left its group, as under `timeout`, ties itself again when it joins. With the
lifeline taken out and the parent-death signal left in, the test of grandchildren fails.

Separate groups also make each signal arrive once: Ctrl-C reaches only the launcher, which passes it
on. The price is that a background group can't read the terminal, so rank 0 gets a session of its
own when its input is one.

## When to give up on applicants

Once all of a launcher's members have exited, its spares and replacements get 3 s if the job had one
host or the last member ended well. Otherwise the job may be alive elsewhere, as when a whole node's
processes are killed. They then get the start-up timeout, plus the job's timeout, plus the wait for
replacements: time to start, for the others to notice, and for the regroup.

## Limits

- A restarted launcher finds the job through node rank 0's launcher. If that has gone, the job runs
  on and `--restart` still works, but no launcher can come back, node rank 0's included.
- A launcher that ends well says so, and its successor waits for the next job at that address. After
  a *failed* job, a successor that calls while the old meeting point is still open is taken for a
  restart. None of its processes is admitted, and it exits with 1 and says so.
- A program that does not use Relay and leaves its process group, as a daemon does, outlives the job.
- Crowding is judged by the allowed cores. A cgroup's CPU quota is not counted.
