# One regroup for all of a conveyor's dead links

## The problem

A pair of hosts may keep its agents' old connections and take no new ones, so it is found dead only when a conveyor is made. The first call to time out halts the job,
and every process then reports those of its calls that are nearly as old, within a second.

Twelve hosts of two processes, with nine dead pairs at two bad hosts and a timeout of 10 s:

| | Regroups before | After | Seconds for the test, before and after |
|---|---|---|---|
| All make the conveyor at once | 1 | 1 | 12.3, 12.2 |
| Three hosts make it 3 s later | 2 | 1 | 24.1, 14.2 |

So it held only while all processes were within a second of each other, which a large job is not.

## Options

| Option | What speaks against it |
|---|---|
| Report younger calls too | It names a host whose link has not been silent for the timeout. |
| Have every agent dial every pair afresh at the first suspicion | A million calls, and the agents' ports may work where the processes' don't. |
| Let younger calls run their course before the ruling | The news of several dead links comes up to a timeout later. |

The last was chosen, since the regroup that it saves would take a whole timeout. A process mentions each unanswered call to its agent four times a second, and keeps it through the halt.
The agent then has doubts, for which a ruling already waits. It has none if anyone is lost or unreachable, if the alarm has another cause, if the other agent is paused,
if the call has met a full queue, or if that pair is already known to be dead. A paused process stops its mentions, and so holds nothing back.

## What is left

1. Only calls without any answer are waited for, and not those that connect and are then cut off.
2. A process that comes to the conveyor after the halt makes no calls, and a plan with several crossings uses only some pairs. Such pairs cost another regroup.
3. The simulator's processes send no such mentions, so only `tests/launcher/test_short_start.py` tries this.
