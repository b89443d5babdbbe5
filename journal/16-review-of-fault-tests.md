# A review of the fault tests that were changed after they failed

## The problem

A test that is changed until it passes proves nothing. Someone who wrote neither the tests nor the
system held each such change against the contract.

## Verdicts

| Change | Verdict |
|---|---|
| relay-chaos: a process past the pause limit may name those that named it | Right. It is lost, and promised only `failed`. |
| Leavers are no part of a refused side | Right. But it also counted the exit of a process already named lost as witnessed, which is unsound. Corrected. |
| A spare that is not admitted records that it left | Right, but it hid a spare that gives up for no reason. That is now checked. |
| No forced hops above 64 processes | Too wide. Only one hop does not fit; two and three are forced again. |
| Rounds with a pause limit wait 1 s | A change of timing that avoided a race. Taken back. |
| A fault that overlaps the start is timed | Right, and stricter. |
| Simulator: stranded, unheard and delayed farewells | Real shortfalls, now in `docs/guarantees.md`. Only waiting for every process would close them. Each excuse covered far too much, and now covers just the processes concerned. |
| Refusals checked only after one loss, and for partitions of generation 0 | Too narrow. Now also after many losses, and in every generation. |
| A process named lost may name those that named it | Right: each side names the other. |
| Hostile: `ss` is read until all listeners appear | Right, and it now asserts their number. |
| The launcher refuses a backwards port range | Right: the same error, before anything starts. |
| LeakSanitizer's "Unable to get registers" is ignored | Right. Only that line is; a leak report has others. |
| Cluster: `fill_every_buffer` also stops once all have seen the standstill | Right. The old loop could push for ever into a target that had begun to pull. The standstill is still required. |
| Two `Handlers` tests end with a regroup | Right, and stricter. Without it every assertion holds, and the launcher rightly reports a failure that nobody recovered from. |

## What the stricter tests found

| Found by | Defect | Fix |
|---|---|---|
| The simulator, once its fakes followed `Lookout`; then `crash-behind-firewall` | **Two sides both went on.** "Every watch has closed" was also true of watches that were reset or never made. | Each successor must have closed in good order. |
| `cut-heals-just-too-late`, 2 of 24 runs | A node that came back had given up on most others and on itself. A healthy node believed it. | A list without a quorum is not taken from a process that is on it. |
| Simulator seed 150538765 | Each applicant restarted the settling of a second crash: news after 1.06 s. | Nobody is sponsored while a loss is being settled. |
| relay-chaos seed 243 | At 5% packet loss a handshake took over 3.5 s, and passed for a pause. | It gets longer if the peer finished the other handshake. This narrows the race only. |
| The independent audit | Spares on a silent host were admitted. A paused rank went unlogged amid other traffic. A regroup was reported as a broken link. | All three are fixed. |

## Two rules that changed

**Newcomers and the quorum.** They count once everyone is known to have entered the generation, and
`regroup()` waits for that. A generation that has carried an item therefore follows the contract's
rule exactly. The cost is one round of gossip, and only when there are newcomers.

**One list after accusations.** Not counting the word of an accused node's kernel would have named
a node for being paused. Instead the list needs a second roll call under the merged conclusions, so
running processes agree whatever the timing. The 150 ms for vouching stay, but now only affect which
end of a dead link is named. A cut is told a median 0.38 s after the timeout, and at worst 1.28 s
(771 survivors, on a busy machine).

## Not fixed

- A lone survivor may be refused after quick crashes. A refusal with no connection behind it can't be
  told from a firewall, and the attempt to guess is what let two sides go on. The checker still objects.
- A firewall that resets connections, together with a crash, has hosts named before the timeout. It
  can also make their processes count as exited. `crash-behind-firewall` first failed on the early
  naming; see the second review.
- When the pause limit strikes most of a job (relay-chaos seed 5), the rest are rightly refused. But
  sleepers that wake give up on them, so some are told that they were named lost, and nobody goes on.
- A node that comes back is still believed if its list spares both itself and the hearer.

## A second review

Someone else judged the changes that the first review and the audit had made themselves.

| Change | Verdict |
|---|---|
| relay-chaos: the exit of a process already named lost is not witnessed | Right. It may have served another side, so the checker must not demand a regroup on its account. The excuse also covers a process that merely could have been named, after half the pause limit. |
| `crash-behind-firewall` waits half the timeout | **Wrong: the old test was right.** Hosts that had refused connections for a moment were not lost, and P4 forbids naming them. The first timing is back, and **failed 4 of 4 runs**. `Lookout::weigh_refusal` gives up on every refuser once any process has exited. The eased form stays as `late-crash-behind-firewall`. |
| Simulator: the delayed leaver's excuse, after seed 179728 | Needed, but too wide. It is the same limit in other words ("the connection broke"), but any message that held the leaver's rank passed, even as the reporter. Now the leaver must be the far end; 40,000 seeds pass. The limit itself falls short of the contract, which has a later epoch name a leaver. |
| Simulator: the fake drops callers that have hung up | Right. The real acceptor speaks first and needs an answer, and a fake caller sends nothing but its close until it is accepted. |
| Audit: 200 us of sleep after an unpull | A change of workload that avoided a real nap. Taken back; the audit has no finding from it. |
| Audit: two views of one generation across a cut | Right. The contract has a side agree, and the guarantees state the case. But only a whole round counted as finishing; now any `done` does. |
| Eight machines: `--clock-skew` from 0.1 to 0.135 | Right; see below. |

**The clocks.** Uncorrected, all 148 finished epochs show work after the first `done`, by up to
0.119 s, and that `done` is always on host 4, whose clock is 0.094 s behind. With the measured offsets
taken off and no allowance at all, none does: the closest has 4.4 ms to spare. Within each host, where
no offset matters, none does either. Host 2 was destroyed and left no records.

### Two audit scenarios that were wrong

This reviewer changed these. A third person's verdict follows.

- `damaged_frame` spoils one packet and demands a failure. In 10 of 325 runs none came, and the data
  was exact. TCP's loss probes repeat packets that have arrived, and the kernel drops the spoilt copy.
  With probes off it was 0 of 337. The scenario now turns them off, and demands the same.
- `dead_link` took two hosts for two sides. With a cut in one direction the verdict can get across,
  and that end is `excluded`, as the guarantees say. That case now gets the checks of a dead link.

| Scenario | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| `damaged_frame` | Yes. By the contract a damaged frame *may* fail the epoch. P10 forbids only a crash or its delivery, and a copy that the kernel drops causes neither. (Judged from the counts above; no packets were traced.) | Yes: no assertion changed. But probes were also turned off for `reset_connection`, where a repeated packet does as well as any. It has them back. |
| `dead_link` | Yes. The contract asks a dead link to name "at least one end", and a cut in one direction is no partition. | **Not quite.** Where the verdict got across, it no longer timed the named end, and passed if nobody regrouped. The old test demanded both. |

`dead_link` now times every process, and demands that a majority which was not named carries on and
that the rest are refused, with any number of hosts. With two, the majority must not be named. These
are only added demands. Of 30 one-way cuts between two hosts, the verdict got across in 13. Each
time the minority was named, all were told in time, and the majority carried on.

A fourth person read that change (fb4937b) and found it at least as strict: the time limit now covers
every process, the exact outcome that it demands implies all that `settle_any_way` did, and
`reset_connection` has its first workload back. It is right by the contract's rules for a dead link
and for a quorum. One demand goes further: the contract lets either end be named, so "not the
majority of two hosts" holds Relay to what it does, and not to what it promises.

## What the restored and repeated tests found

All four were fixed in the system, and no test changed.

| Test | Cause | Fix | After |
|---|---|---|---|
| `crash-behind-firewall`, at its first timing | Once anyone had exited, every refusal was believed. | An exit always closes a watch in good order. While any watched peer's connections fail without that, refusals count as silence. | 24 of 24, from 0 of 4 |
| `cut-heals-just-too-late`, once in a full run | The returning node drew its list when only one other node was back, and that node adopted it. | A list without a quorum is not adopted by a process that the named hosts still answer. | 144 of 144 |
| Random seed 986: a killed rank was missing from the list | Inferred from the times: a connection made as its listener died looked established until the next keepalive, and vouched for it. | A connection that was never accepted vouches only with an answer from 100 ms after the last news. | See below |
| Random seed 243: a healthy rank was named under a 1.5 s pause limit and 5% packet loss | Inferred: its half of a handshake was lost several times, which only its own kernel saw. | Under a pause limit, a stalled handshake is dialled afresh. | See below |

The last two each struck once in 1,000 runs, so one clean thousand is weak evidence that they are gone.

## The last runs

| Commit | `relay-chaos run --runs 1000` | The independent audit |
|---|---|---|
| 1e50f8e | 998 passed: seeds 243 and 986, above | |
| 58d6690 | 1,000 passed | 175 runs, one finding |
| 9fdab52 | 999 passed | 142 runs, no finding |

The audit's finding: as a cut healed, half of a job was cast out and left at once. Its farewells arrived
while the other half was still confirming its list, and counted as witnessed exits, so that half regrouped
without the lowest rank. Nobody else was carrying on, but the rule is that another side's exits leave the
quorum alone. 9fdab52 applies it to farewells, with a unit test that failed before.

The failure in the last thousand, seed 422, is **not fixed**. In a job of two, rank 0 was killed 2 ms after
a regroup, before it had accepted a watch. Its exit was not witnessed, so the survivor was refused. That is
the safe side, and the guarantees list it, but the checker rightly expects better. Keeping the old
generation's watches open until the new ones stand would supply the missing proof.

Over those last thousand runs, survivors were told of a crash after 0.31 s (worst 0.37 s), and of a cut
0.34 s after the timeout (worst 1.28 s).

## A review of the changes since 7f15aca

By someone who wrote none of them. Where a test was corrected before it was committed, the old form is
known only from its author's account.

| Change | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| `SegmentsFitASmallBuffer...` looks at received segments | It tested a means, the MSS option, which is no longer used. | Yes. Its limit rose from a quarter of the buffer to under half, which is what the hang needs, and it now moves data both ways. It fails 10 of 10 without `MSG_EOR`, and 10 of 10 without the limit on writes. |
| relay-chaos: sets of bits, and lineups in runs | No, only slow. | Yes. No rule changed, runs lose nothing, and seeds draw as before. Lineups are compared by address, which can only err toward a finding. |
| `--targets`, `--hot-percent` | No. | The defaults are the old workload. But the runs at scale have no hot target and use a sample of the pairs, so they say nothing of faults in a jam at that size. |
| `newcomers_to_a_rival` | Yes. A newcomer that joined the other side of a cut is on that side, and each side names the other. | Yes. It excuses only a newcomer whose own record shows another lineup of that generation, and two planted faults hold it to that. The rival must still pass the quorum check. |
| Simulator: `share_a_side` | No, only slow. | Yes: the same predicate, without building the union. |
| Simulator: firewalls | No. | **Not quite.** No check was eased, but two thirds of the eligible cuts, not one, stopped being silent, and the extra draw changed the rest of those runs. `sim.silent_cuts` runs the 12,000 fixed seeds without it again. They pass. |
| Audit: `Job.running()` waits for every member | Yes. It read the records twice, and could return a view that lacked a member. | Yes: one more condition. |
| `convey_failure_test.py`: the expected message | The contract asks for a clear error, and fixes no words. | Yes. Every survivor must exit with 1 and give the reason, and after a kill name the victim and no list of ranks. |
| The two C tests of sized items send 38 and 51 | Too weak: the last item was small. | Stricter. Both now end on the largest, so the close comes while it is unsent. |
| Slurm's stale file: rank 0 is killed directly | Yes. If rank 0 sees another die it removes the file, and nothing stale is left. | Stricter: it waits to see the file. No test uses `scancel` now. |
| MPICH without `UCX_TLS` | Yes. It hung in `MPI_Finalize` without Relay too (journal 50). | Yes. The setting steered only MPI's own traffic. |
| Python: a replacement follows SIGKILL | Yes. `--restart` replaces only a process that dies of a signal. | Yes. Death by an exception has its own test, in five places. |
| Python: status 1 after an abort or an early `break` | Yes. `relay run` gives 0 only if nobody was left with a failed job. | Yes: an exact status, and every rank's reason. |
| Python: Ctrl-C goes to rank 1 | Yes. Rank 0's constructor waits for nobody, so there was no wait to interrupt. | Yes. All seven calls must raise, and another test interrupts rank 0. |
| UCX: a dead fabric, through the whole link | Too narrow: it missed a link that does not pass on its counts or its fault. | Stricter: the same two outcomes over the same hundred rounds. |

The same review read the data path; see [18](18-packets-and-wake-ups.md#what-a-review-found).

Simulator seed 36718 broke P4 at 018cb8e. A firewall that refuses went up just after a crash, and healed 1.8 s
later. The lone survivor behind it named a healthy rank that had refused it. At eaae5f3 the same faults give
the right list, and seeds 1 to 40,000 pass with and without `--batches`.

## A review of the changes in [the first control plane](80-one-agent-a-node.md)

By someone who wrote none of them. The two that were too wide are narrowed; a check of that is at the end.

| Change | Was the old rule wrong? | Is the new one as strict? |
|---|---|---|
| `Trial::has_carried_on` | Yes. A launcher whose processes were all cast out was never promised status 0. | Yes. Only a recorded refusal excuses, and the checker judges each refusal. |
| `cut_apart_while_gathering` | Yes. A host that was silent for the timeout is lost, whenever `regroup()` returns. | **No.** It let a survivor name the whole other side of a partition and its own side too. The planted fault that showed this had been changed to a dead link. Both are now planted, and caught. Seeds 510147661 and 717730679 pass 8 of 8 each. |
| `gone_on_without` | Yes. Each side names the other. | Yes. It needs that process's own record of a rival without the observer, and leaving out a healthy observer is a finding in the generation before. |
| `damaged-frame` without loss probes | Yes. A spoilt copy that the kernel drops need fail nothing. | Yes. No demand changed, and no other scenario loses its probes. |
| Simulator: an abandoned dispute | Yes. The contract lets news wait while every witness is paused. For witnesses that were killed it sets no time. | **No.** Everyone got a whole timeout more, even if the dispute was taken back at once. Now the clock starts when it is taken back, or after the timeout. In 320,000 seeds the old excuse covered 518 outcomes, and the new one gives more than 0.5 s to 13. The three seeds still pass. |
| Simulator: stranded by a dead link at its own host | Yes. A process that was named lost is promised only `failed`. | Yes. It must never have had a connection, and every caller that could reach it must hold it lost. |
| The jam test sends small packets | Too weak: 4, 0 and 1 connections were retransmitting at the cut. | Stricter: 30, 34 and 33, with the same times and demand. It prints that number and does not assert it. |

The audit lacked two cases of P5, and now has them: a long computation without `advance`, and a short cut
within a long jam. [Its README](../tests/independent/README.md) lists what it still leaves out.

### Limits that fall short of the contract

As of f482e7c. [The guarantees](../docs/guarantees.md#limits-on-failures) mark those of P4 and P5, and their other limits are
within the contract. None touches P1 to P3, and since [tethers](80-one-agent-a-node.md) none lets two sides go on.

| Limit | Falls short of |
|---|---|
| A firewall passes for a crash: at a new process's first calls, or, above 256 or in a first epoch, beside exits or sleepers | P4 and P5 |
| A split with no quorum heals at the timeout, and hosts of one side name each other | P4 |
| Under a pause limit, lost packets get a running process named | P4 |
| After a dead link, the first sleeper stops again, and the rest take the other list | P4: one list |
| Something silent on a dead process's port passes for it, paused | P4: every lost one is named; and "nothing ever hangs" |
| A leaver is named if its farewell can't arrive, and the rest may fail an epoch that it had `done` | P4, the rule for leaving, and P6 |
| A conveyor is destroyed and the farewell is late: `broken_link`, and no list | P4, and the rule that a later epoch names a leaver |
| A jam of minutes may break a connection, if the MTU collapses | P5 |
| A pause may fill a mailbox's overflow memory, or a short queue of new connections | P5 |
| Above 256, a witnessed exit may not count if a replacement has its port | The quorum, on the safe side |
| Over UCX, the bound on memory and the checks on traffic are weaker | P9 and P10 |

## A check of the two narrowed rules, and of 935e6d3

By someone who wrote none of them, from reading alone. Nothing was run.

**`cut_apart_while_gathering` is at least as strict as before cd20883, and right.** It returns the old set
or a part of it, and the restored planted fault is the first one, with the same finding. What it now
forbids, P4 forbids. A list that names only part of the other side may still name the observer's own, as
after any cut that has healed. The planted short cut stays at 2 s under the timeout, not 1 s. That is
right, since the timeout runs from the last keepalive.

**The abandoned dispute's excuse is at least as strict, and right.** It needs the same condition, and no
deadline is later than it was. A process that never heard of the dispute gets no extra time. One gap
remains: the end of the doubt is read from Relay's own view. If a witness woke and failed to take its
dispute back, that would pass for up to the timeout, though the contract excuses only the pause.

**`TcpLink::examine` can't hide a dead connection for ever.** Only a finite number of bytes can be read
from one, and two retries after the last of them the old rule applies. Bytes stay unread only while the
program does not pull or a later hop is blocked, and each hop has its own socket, so a dead link can't
keep itself excused. While they do, or while the window has shrunk to nothing and Linux counts no
retries, the kernel's own limits end the connection. By Linux's defaults that takes about 4 minutes with
a shrunk window, 15 with other data in flight, and 127 timeouts when idle. So the news can be far later
than twice the timeout, and the guarantees give no time for it. A silent host is still the watches' business.

## The leak check's crash, and e1d7705

The fault was the sanitizer's, says a check by someone who did not write the change. All 22 logged crashes
scanned a thread-local range of 0x2400001102 bytes, where UCX's block has 0x24, and a small clang 14 program
without Relay crashes in the same way once a loaded library's block lies 16 bytes into a page. With
`intercept_tls_get_addr=0` that program does not crash, and the check is as strict in every case tried: it
reports leaks in the program, in a loaded library and from that library's thread-local pointer, and misses
with or without the option only a block left in such a pointer by a thread that has ended.

## A review of the changes since 2b4c9a1

By someone who wrote none of them. What this reviewer changed in turn is marked **changed**, and needs a
check of its own.

| Change | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| `LoneSurvivor` has closed tethers, three tests of `unproven` went, and the regroup waits for a close | Yes. Going on from refusals alone is what split a job. | Yes. Eight faults were planted in the witness, the quorum and the wait, and each failed a test. Counting refusals failed five. |
| `firewall_as_all_neighbours_die` is new | | **Not enough.** It fails with tethers off and refusals counted, but passes if only the latter is planted: at 80 processes the tethers hide it. It also demanded a winner only of a majority of the whole job. **Changed:** those outside must always go on, and a second scenario has 260 processes. That one passes, and fails with the planted fault. |
| Soak: more assembly memory in a large job | The checker was: it took any phase of over 60 s for a hang. 256 processes on 8 cores sent one target as many large parcels as 1,024 would. That took 78.5 s, with never more than 0.04 s between two. So it was a round trip for each, as documented. The run of 1,024 itself was not repeated. | **No.** It eased the workload. **Changed:** one generation in four has the first workload again. A slow phase now records its deliveries, and is a hang when they stop. |
| Soak: a killed launcher's processes count as killed | Yes. It missed one that had only just started. | **Not quite.** One that outlived its launcher and left in good order no longer had to be named. **Changed** back. |
| Soak: who may cast out a majority (7ec79fd) | Too lenient. | Stricter. It only repeats a finding less often. |
| `link_test.cpp` gives `socket_bytes` | Yes. It gave a socket of no bytes, so every window was all margin, and it waits without calling its sender. Relay does call it. | Yes. No stall is hidden: on sockets of 8 to 128 KiB, none of 180,000 lone items took over 13 ms, so none waited for a delayed acknowledgement. |

Reading the new code found two defects. Both are fixed, with a unit test each.

- A link that was held at the [margin](24-the-end-of-the-window.md) looked less often after every look, and each
  arriving packet prompts one. After a brief jam with traffic the other way, at least 20 of 120
  links stood for 100 ms more. The pause now follows the time waited, and the worst of 120 was 6 ms.
- A process could close a lost guest's watch in good order, by exiting or by giving up on its last words. A
  guest that had named it too ignores those words, and could count the close toward its quorum. Only the
  close was reproduced, not a split. That watch now ends in a reset, like a [tether](80-one-agent-a-node.md).

Under a hard `ulimit -n` of 1,024, 256 processes with two mailboxes held at most 468 descriptors each.

## A review of the last pass, and of the soak's checker

By someone who wrote none of it. What this reviewer changed is marked **changed**, and needs a check of its own.

| Change | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| 0111c9f: the soak strikes host 0's launcher | Too narrow. | Stricter. No rule changed. |
| 9ff4280: the meeting-point fuzzer skips the order of ranks | Yes. A survivor's roster may be of any generation. | **No.** It also skipped a fresh job's roster, if a survivor had been asked and never answered. **Changed:** only a run that was handed in is excused. A new seed catches a reversed roster planted on that path. |
| 828c1d2, f264769, fe30849, 0a80ed7: shared helpers | No. | Yes, from reading. No rule, limit, wait or seed moved. |
| `CutInAJam` only prints how many retransmit | | It still failed 3 of 3 with the capped retry interval put back. But it would have passed with none retransmitting. **Changed:** it demands some. Five runs had 15 to 25. |
| da7f392: a slow phase is no hang | Yes. P7 promises progress, not a time. | **Not quite.** A run that was stopped while still delivering passed, with its last phase unchecked. **Changed:** that is a finding. The workload and the orphan's rule are right. |
| a844209: the audit's ambush | Too lenient. | Stricter. Both sizes pass. Its planted fault was not repeated. |
| c5ba24e: `WindowMargin`'s test | Yes. It demanded the defect: a pause that grows with each look. | Stricter. A pause that grows with looks fails it, and so does one that never starts afresh. |
| Two `Membership` tests set `upheld` | No, but the message changed. | **No.** None of the membership tests failed if `upheld` was never set. And one passed if it was ignored, since its list of one node is now followed as a dead link's. **Changed:** a real member draws the list, and that test names two nodes. Both fail with either fault. |
| Soak: `provoking` | | Yes. It allows one reason in one generation, and the list is still checked. |
| Soak: `unformed` | | **No.** Any pause, lost packet or short cut excused it. **Changed:** only a loss does. |
| Soak: a host is cast out whole | | Stricter, and right: no cut runs through a host. |
| The k-mer soak | | **No.** A short cut excused its minority's exit code, and a regroup needed no cause. **Changed**, both. Four runs on real machines still pass. |
| Client: `convey_advance(false)` after the close | Yes. Nothing promises an error. | Yes. The close must hold, and a push after it must be rejected. |
| Client: a fatal failure is timed when it is printed | Yes. Leaving may take the timeout. | **Not quite.** The exit was dated back too, so no wait before it could count as a hang. **Changed** back. |
| Client: item sizes differ only on the fixed conveyor | By the contract, yes: the pull gives a clear error. The guarantees promised `failed`, and now have the exception. | Yes. The error, and that the item is kept, are checked. |
| Client: Python reports before it loads NumPy | Yes. The harness killed a healthy launcher. | Yes. A newcomer counts as waiting sooner, which is stricter. |

The checker itself had three gaps and one false rule. All are **changed**. `stories_test.py` has 11 made-up records,
of which the old checker gets 7 wrong.

| Record | Verdict | The rule now |
|---|---|---|
| Running host-mates named each other, and the list passed | A gap. Those that a wrong list cast out were refused and left, and their exits excused the next list. | One that leaves after `failed` may not be named for that, as the contract says. |
| A majority was refused, and that passed | A gap. One of its hosts was destroyed later, so its record was gone, and its processes counted as perhaps dead all along. | They count against a quorum only if they were named as lost, or lost power. |
| A cut excused a loss 38 s after it healed | A gap. | A cut explains nothing if the generation has not failed within the timeout plus 2 s of its end, or of the waking of those that slept through it. |
| Seed 53: a crash was told 7.33 s "after the cut" | A false alarm, from that same gap. The named rank ran for 8 s after the cut, died, and was named 0.31 s later. | The same. |
| Seed 22: a host that was back in time was told of hosts that it could reach | A false alarm, by the contract alone. It answered in time, so it was not lost. Three others did not, so they were. It then belonged to the majority's side, and a side gets one list. | Once the cut has healed, a host may be told the list of those that it goes on with. A list that names hosts of both sides is still a finding. |

Both checkers were run on 140 kept rehearsals. Seeds 22 and 53 lost their findings, and no other finding went. One
rehearsal that had passed now fails: after a one-way cut its majority accepted `excluded`, and nobody went on. It ran
before [that was fixed](80-one-agent-a-node.md). Three soaks on real machines keep their exit codes.

The guarantees now admit that a side without a quorum may break up as a split heals, and name healthy processes
of its own. That falls short of P4, and the checker still objects to it.

## A second reading of that review, and of the last changes

By someone who wrote none of them. What this reader changed is marked **changed**, and needs a check of its own.

| Change | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| Soak, seed 22: a host that is back in time takes its side's list | Yes. Those named were silent for the timeout, and a side gets one list. | Yes. Made-up records that name part of a host, or follow a short cut or come 6 s after it healed, are all found. It does let either side's host be named, as the contract does for a dead link. |
| Soak, seed 53: an old cut explains nothing | Yes. It timed a crash as a cut. | Stricter. That crash now has a crash's limit. |
| The rest of 2e7af74, 5d7c074 and 4c8c79d | Too lenient. | Stricter, from reading. Each adds a demand or narrows an excuse. |
| 88bf50d: the simulator's two new rules | Too lenient. | Stricter, and right by P4 and the quorum. The older scenarios draw, heal and time out as before. The rule that a job goes on covers only one cut in a first generation. |
| 8dcbfb5: Python expects `misuse` | Yes. `outcome.hpp` gives that reason for an epoch that is given up, and nobody called `abort`. | Yes: an exact reason, list and status for every rank. |
| 5d8e483: the soak skips `waiting for` lines after a fatal failure | Yes. P5 asks for that line, and leaving may wait. | Yes. Any other last line that names nobody is still a finding. |
| 12105bd: fewer parcels above 143 processes | No. It was slow. | **No.** It eased every generation, so none had the first workload any more. **Changed:** the one in four with the least assembly memory has the first rate again. Runs above that size from in between had the lighter load. |

### A port that has been taken (38f9b80)

It cured the hang, and broke the quorum. A call that reached a newcomer made the rank `gone`, which outweighs a
witnessed exit. With `--restart` and one port for each process, replacements hold the dead ports within milliseconds. Four
survivors of 16 or 32 were then refused in 6 of 8 runs. Its tests had no witnessed exit.

| Tried | Result |
|---|---|
| Treat it as a refusal once anyone has exited | 0 of 8 refused, but 5 of 6 runs of one soak had a list that lacked most of a host that had lost power. Inferred: a fresh call vouches for the rank until the newcomer answers, and nothing took that back. |
| **Only if this process saw the close, or refusals are being believed** (f482e7c) | 0 of 8 refused. No finding in 3 runs of that soak, or 3 with other seeds. |

The rest is from reading. Only a holder of the secret can say that it is not the one called, so no healthy or paused
process is named that way. A handshake that is damaged on the way makes a peer a stranger until its next answer, so a pause
that begins just then would count as silence. A process of the next job fails the handshake or says so, once it has enrolled.
Until then, or while it is paused, it passes for the dead one. That is in the guarantees.

## A check of that reader's two changes

By someone who wrote neither.

| Change | Verdict |
|---|---|
| aa3c95f: the first rate of parcels | Right, and stricter. One generation in four, and all of the audit, has the first memory and the first rate together again. Above 143 processes the other three stay lighter. |
| f482e7c: the tests of a taken port | Right, and as strict: the old test keeps both demands. Four of six planted faults fail them, the old rule and the failed first try among them. They still pass if a closed tether, or believed refusals, are ignored. |

## A review of the changes from e304a50 to 7491280

By someone who wrote none of them. Nothing was eased.

| Change | Verdict |
|---|---|
| b02e0b6, 8cff269, 85ad1aa: shared helpers | Moves only, from reading. No rule, limit or wait changed. |
| The simulator takes ports | The old seeds play as before: 9,000 runs give the same totals, to the event. But no rule timed the news of a power loss. **Changed:** one does. |
| The new unit tests | They fail for 12 of 13 planted faults. They pass if the lookout makes no inquiry of a taken port whose last call was not refused. |
| `Dismissals`, and the stall at an uneven pace | They fail without their fixes. |
| All of those, on two cores beside six busy loops | No failure in 45 runs of the unit tests, 6 of `Dismissals` and 16 of the stall. |

The library had two defects.

- **A call that was answered late could never show an exit** (4154bfe). The attempt that a line keeps had been
  disowned like one that it drops. A watch or tether made that way ended in a reset, so a crash would have
  looked like a firewall, and a link would have dropped its last bytes.
- **Strangers at a restarted host's ports cleared that host** (a0ac8d3). Their kernel took the inquiry's bare calls, so
  the ranks were named one by one, and those without a watch each began a timeout of their own. In the story
  `restarted-host-with-taken-ports`, 197 of 2,000 runs were late, one by five timeouts. An inquiry now asks each
  node-mate who it is. One that says nothing still counts as paused.

After that, 4 of 5,000 runs were late, for an older reason. Newcomers had taken some ports, which ends the watches on
those ranks, and another rank's refusals were timed only from then. To name it sooner would name a healthy process behind
a brief firewall too. So the guarantees admit the delay, and **the new rule allows one more timeout** where there is a newcomer.

## A review of hesitation, and of that reader's changes

By someone who wrote none of them. No check that existed at 1785bc2 was eased.

Hesitation (1bc2e22) let a cut of over half the timeout fail an epoch, in a job of over 256 nodes, in three ways.
894b160 mends them and sends no more packets. Each has a test on real sockets that failed before.

| Defect | Fix |
|---|---|
| A watch read its last answer only every half timeout. A reset took the newer ones with it, so a firewall got as little as half the timeout. | It looks as often as before, and only its probes wait. |
| The pause limit ran while a watch hesitated, if the last ping had been acknowledged. | Late keepalive puts the path in doubt. |
| A scout's head start outlived the silence that it was borrowed from, so short cuts that overlapped added up. | Such a timeout counts only once the job is alarmed. |

The simulator could find none of them. Its harmless cuts last half the timeout at most, it has no pause limit, and its
lines remember an answer through a reset. At 256 nodes or fewer, 3,000 seeds give the same totals as before, to the event.

| Change | Verdict |
|---|---|
| 4154bfe, a0ac8d3, 69457a4 and its fake link; a5c0e47 | Right, from reading. |
| 1bc2e22 also redials a link after a tenth of the timeout, at every size | Harmless, but the guarantees still said once a second. Corrected. |
| An inquiry into a taken port whose last call was not refused | It has a test now, which fails without that clause. |
| The fake's inquiry | It follows the real one, but **its strangers speak at once and take no probes**. A real probe that a stranger takes before it has spoken restarts the timeout. The guarantees now admit the delay for anything that takes a port, as a shortfall. |
| The rule for a power loss | It excused a whole timeout wherever there was a newcomer. **Changed:** the news is timed from the last port to be taken, and only if the host was back within the timeout. |

Two stricter drafts of that rule failed. One timed a newcomer from before its host was back (2 of 5,000 runs). The other
left out strangers: in seed 9848 of the story, one took a port 3.96 s into a timeout of 4 s, and passed for the process.
The delay is **not fixed**. To forget the answers from a port that proves taken would name a healthy process at once
for one damaged handshake.

## A review of four changes to checkers

By someone who wrote none of them. Nothing was eased.

| Change | Verdict |
|---|---|
| 967af0f: which job a process belongs to, in the soak | Right. It mends a false finding: a process was killed before it wrote anything, and its successor in the next job was taken for it. Of 17 records, the old and the new checker file 16 alike, and in the last they differ by that process. A process that was not killed still may not be named. |
| 304a4e9: a job's own lineup is no rival | The same rule, from reading. That lineup always holds the observer, so it never matched. |
| 4d08352: the deadline after a power loss | Stricter, from reading. It is never later than it was, and needs a newcomer as before. |
| 894b160: the simulator's lookout | It follows the real one, from reading. No rule of a checker changed. |

967af0f compares one host's clock with another's, and does not allow for `--skew`. A job would be filed as two if it
failed within the skew of its last founder's start, and a made-up record shows that. But news of a crash takes 0.3 s, which is
twice the default skew, and the shortest such gap in the 17 records was 0.35 s. Moving any host's clock by 0.15 s, either way,
changed nothing in that record. A job that had done work and was split on purpose drew thousands of findings.

## A review of a17f31d, 5337565 and 5c1c5a5

By someone who wrote none of them. Nothing was eased: tests were only added, the fake lookout follows the real one, and each new
seed fails without its fix. No test aims at the real `Lookout::keep_one_watch`. The first two are right, from reading.
**5c1c5a5 mends only part:** a side whose watches all stay within it [still hangs in a regroup](80-one-agent-a-node.md), in 1 of 54,000 runs of a story written to find that.
