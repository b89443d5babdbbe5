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
lifeline taken out and the parent-death signal left in, the test of grandchildren fails. The pipe has
since become a pair of sockets for each child: see [bug 4](bugs/04-first-exit-kills-the-rest.md).

Separate groups also make each signal arrive once: Ctrl-C reaches only the launcher, which passes it
on. The price is that a background group can't read the terminal, so rank 0 gets a session of its
own when its input is one.

## When to give up on applicants

Once all of a launcher's members have exited, its spares and replacements get 3 s if the job had one
host or the last member ended well. Otherwise the job may be alive elsewhere, as when a whole node's
processes are killed. They then get the start-up timeout, plus the job's timeout, plus the wait for
replacements: time to start, for the others to notice, and for the regroup.

## When node rank 0 comes back

The soak showed that once node rank 0's launcher had gone, a job could only shrink: its successor
waited for a new job, and so did everyone who called it. A restarted launcher knows only the address
and the secret, so the job must find it.

| Option | Verdict |
|---|---|
| A file on node 0's disk | The disk may go with the host, and a file can't say whether the job still runs. |
| Every launcher listens, and `--rendezvous` may name any | It outlives a host that is gone for good, but needs a port on every host and a changed command, and does not help node 0's own. Not built. |
| **Survivors keep calling the address** | Chosen: `src/rendezvous/liaison.hpp`. |

Every launcher gets the *seating* (each node's counts, about 12 bytes a node) along with the roster.
So one survivor can restore the whole meeting point, the seats of absent hosts included. A caller says
only its run and generation, and is asked for the rest if that is news: otherwise 1,000 hosts would
each send a roster of 285 KB.

- **No second job.** A job forms only when every seat holds a launcher that has just started. A
  running job has a launcher left, whose seat stays empty or is its own. This needs no timer.
- **No capture of the next job.** A launcher calls only while one of its processes is carrying on: it
  has not left, and has not failed or else is inside `regroup()`. That a process is alive is not enough,
  for a failed one may take long to exit while a script starts the job again. A node 0 that ends well
  also tells all the others never to call. With either guard taken out, its tests fail.
- **Cost.** Each waits a random 0.5 to 1.5 times 20 ms for each node of the job, or 500 ms if that is
  more, before the first call too. That is at most 50 calls a second in all, by arithmetic: we have not
  run it on 1,000 hosts. A call to a silent host is dropped before the kernel repeats it, and names are
  not looked up again. Keepalive probes, at a like interval, find a host that lost power and closed
  nothing.

In five soaks on namespaces, of 5 or 6 hosts with 2 processes each, host 0 lost power 17 times and was
told of the job every time. In one that we looked at, its processes started 0.7 to 0.9 s after its
launcher. With a timeout of 2 s that can miss the regroup, and they then wait for the next.

The soak also had a launcher turned away as a twin just after its host lost power, since its old
connection had been silent for under 5 s. A claim to a taken seat now waits for the next keepalive
probe: an answer refuses it, and a reset or 5 s of silence lets it in. A real twin is thus told
about a second later than before.

## Limits

- A restarted launcher finds the job through node rank 0's launcher, at its old IP address. While that
  is gone, the job runs on and `--restart` still works, but no other launcher can come back.
- A job whose processes on one host are stopped has not ended, and draws in a new one with the same
  address and secret.
- A launcher that ends well says so, and its successor waits for the next job at that address. After
  a *failed* job, a successor that calls while the old meeting point is still open is taken for a
  restart. None of its processes is admitted, and it exits with 1 and says so.
- A program that does not use Relay and leaves its process group, as a daemon does, outlives the job.
- Crowding is judged by the allowed cores. A cgroup's CPU quota is not counted.
