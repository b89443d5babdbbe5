# A dead process whose port has been taken

## The problem

On 64 real machines, a host lost power and was back after three seconds. The other 62 then waited in
`regroup()` until the run was ended, 250 s later. `relay status` showed two of that host's 16 old ranks as
paused. Its new processes had drawn their ports, out of a range of 300.

Relay listens only to a peer's kernel, since the process may be paused. The newcomer did say that it was not
the one called, and that counted as a refusal. But refusals run on the same clock as silence, and every call
that the kernel took set that clock back. The simulator has no ports, and on one machine the kernel hardly
ever hands out the same one again, so thousands of runs had missed it. A range as narrow as the host's
processes showed it at the first try.

## Options

| Option | Why not |
|---|---|
| Count the newcomer's word as an exit | The address may have gone to another host, while the old process lives on behind a cut. Two sides could go on. |
| Stop the clock, and name the rank after the timeout | Ranks that nobody watched start their clocks only at the roll call, so the list could take two timeouts. |
| **Name it at once if the newcomer holds the job's secret; for a stranger, stop the clock** | |

Only the last was built (38f9b80). With four hosts of four and a timeout of 3 s, a power loss had never been
told, and now was after 0.65 s.

## What that broke

Under `--restart`, a replacement can take the port within milliseconds of a crash. The survivor then gave up
on the rank before it counted the exit, and the quorum stayed high: 6 of 8 mass crashes ended in a refusal. We
had thought that the close always came first. Now the newcomer's word is a mere refusal wherever a refusal
is enough (f482e7c), and none of 8 did.

## What the simulator then found

The rule moved into `Membership::note_refusal` (9819385), and `relay-sim --taken-ports` now runs it. Others
take the ports of the crashed, and each seed gets one more fault: a crash, a power loss, or a live host's
address going to newcomers. That is a flag because any new event moves every later draw, and the old seeds
were to stay as they were. In its first form, 6,000 runs caught both mistakes above when they were planted:
the newcomer's word as an exit in 27, and giving up on the rank every time in 6.

100,000 random runs found nothing. But the story `crash-hidden-beside-a-sleeper` named a healthy host. When
refusals have lasted the timeout, an inquiry makes a bare call to the refuser and blames its host unless
that is refused too. The usurper's kernel took the call. There were three ways to get there (019e815):

| Runs that failed | Way | Now |
|---|---|---|
| 81 of 1,000 | The tether had closed and nobody else was dying, so the newcomer's word counted as mere silence | It always names the rank at once |
| then 35 of 20,000 | The port was taken after the line's last attempt | The call counts as a probe that was answered, and the line finds out by whom |
| 512 of 5,000, once strangers took ports too | A stranger had the port all along | A port that is known to be taken counts as refusing |

After that, none of 100,000 runs of the story failed.

Another 450,000 runs then found two more, once each.

- A newcomer spoke 4 ms after a crash, before the dead process's closes had arrived. The rank was given up on, so its exit
  did not lower the quorum, and the survivors were refused. While their tether is open, the close now gets 200 ms (a17f31d).
- A process was cut off in a regroup, when all that it had watched were dead. The others had only been calling it, so
  nothing timed out, and it waited for ever. Taken ports had no part in that, but for the extra fault. A process that
  regroups now keeps at least one watch (5c1c5a5).

## What is left

Something that takes the port and says nothing looks just like a paused process whose old connections a
firewall has reset. P5 says to wait for that one, so Relay waits for both.

Where others take only some ports of a restarted host, the list can be up to a timeout late. Two
[reviews](16-review-of-fault-tests.md#a-review-of-the-changes-from-e304a50-to-7491280) found that, and say why it stands.

One watch is not enough for a side of several processes, if all their watches stay inside it. A reviewer made that happen in
1 of 54,000 simulated runs that were written for it. Of 12 processes on 4 hosts, 7 crashed while 3 others were paused, and so
sought nobody. Rank 0 was slow to regroup, and its host was cut off meanwhile. The three had a quorum, and never found out.
The likely cure is that a process that regroups always watches the next node that has survivors, so that some watch crosses
every cut. That adds a call to every regroup, which a firewall may refuse. It is not built.
