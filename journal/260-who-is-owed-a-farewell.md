# Whom may a leaver skip? Only a host that was dropped early, and has been silent since

**The problem.** Fresh seeds of the simulator broke a rule 13 times. In six, a host woke from a pause past the limit and named hosts that had left in good order.
They had not waited to tell it, by a rule that was meant for [evicted hosts](191-not-standing-idle.md).

| Whom a leaver skips | |
|---|---|
| Nobody | A launcher then waits out the timeout that the eviction was to end. |
| Any host in `given_up`, or any accused one if the job has a short timeout | The old rule. It guessed the reason from the job's settings, and the pause limit uses `given_up` too. |
| One that a report calls `dropped_early`, if it is late | Wrong, though 50,000 seeds passed. Lateness takes a twentieth of the timeout, so at a timeout of 10,000 s the launchers of `test_eviction.py` never ended. |
| **The same, if it has not answered since that report, or is late** | Whoever cuts a timeout short says so. |

So an evicted host that is alive behind a cut can miss a farewell, and name the leaver. No wait shorter than the timeout prevents that, and it has no quorum.
The simulator's checker now allows just that case (754634810).

**The other seeds,** and those that fresh runs found. All are `--scale mixed`, and the rules are in the code beside their reasons.

| Seeds | Cause | Rule |
|---|---|---|
| 1058366728 | Not a hang, but 191 regroups. An applicant claimed a link that had timed out. Two members failed each generation for it, and the leader never admitted it. | A link that has timed out is no connection. |
| 754632174, 3395683195 ([bug 610](bugs/610-evicted-agent-ignores-its-own-report.md)) | An evicted agent ignored its own report, as it does that of any named agent. Its list had nobody across the cut, or everybody. | An agent believes what it saw itself. |
| 754633143, 633945357, 2183920572 | In a minority, each agent that had ruled and left restarted the others' 0.3 s of settling. | Without a quorum, that is no new evidence. |
| 754633297 | An agent accepted an eviction, and was paused within the 50 ms in which it gathers changes. | It reports an eviction at once. |
| 102011667 | The leader was paused as it sent the decision. The one agent that had it was evicted and left, and the rest had no quorum. | A farewell carries the decision. |
| 103022998, 112005447 | In a minority, one had voted for a ruling and had to tell that. Another had not, so under `allow_minority` they parted. | The side tells what one of it voted for. |

**What failed.** I first let a side with a quorum skip the settling too. After two evictions at once beside a dead link, it then ruled before a leaver's report had come (102009822).

**Two errors of the checker.** It expected news of an eviction whose order lay unread with a paused agent (102009422).
And it expected a farewell from a host whose spare was named for a shortage in a later generation (111014158).

**Left.** Three older seeds are cases of bug 211: a host on notice whose heirs all leave is refused as a minority, a succession that was voted for before a cut keeps the host behind it,
and an interim can fail with an empty list. An applicant with a link that has only just died still costs regroups until that times out.

**A late report that was none.** A check on real processes said that a host was told of a cut after 20.8 s, where 6 were due. The plan unplugged a host for 16 s, and rebooted it 20 ms later.
The reboot gave it a new interface, which ended the cut, but the record kept the 16 s. The host was named after 4.3 s, returned, and worked. The check matched the next cut's news with the old cut.
