# How the promises are checked

This is a record, and is not kept up to date. [Testing](../../docs/testing.md) describes the present.

It lists what Relay promises, how each promise is checked, and what nobody has checked.
Relay, its tests and these checks were all written and run by language models. No person has reviewed them. Below, an
author, a tester or a developer is a model, and an independent one is a separate run that saw none of the authors' reasoning.

Two checks are **independent**. They were written from the documents and the public headers, and share
no code with the library or its other tests. A few of the audit's scenarios are by models that had seen
the source, and [its page](../../tests/independent/README.md) names them.

- **The audit** plays short scenarios on one machine, with up to 256 processes. Names such as
  `long_pause` are its scenarios.
- **[The soak](../../tests/independent/soak/README.md)** runs one long job on many hosts while processes are
  killed and paused, and hosts are frozen, cut off, restarted and destroyed.

In both, clients record what they push, get and are told, and a checker holds the record against the
faults. Each checker is shown planted errors, and has to notice them. The other tests are **the
authors' own**: names such as `fault.dead-link` are for `ctest -R`.

When the promises about failures were redrawn for one agent a node, [some of these tests changed](fault-tests-for-agents.md).

## The eleven promises

They are made in [the guarantees](../../docs/guarantees.md#promises). P1 to P5 hold the four that Relay was built
for: exactly once, in order, no early `done`, and losses named while pauses only delay.

| Promise | Independently | By the authors | Untested |
|---|---|---|---|
| P1: exactly once and unaltered, or the epoch fails; a refused push takes nothing; a failed epoch delivers a prefix | Every epoch of the audit and the soak | `cluster.Delivery`, `fault`, `sim` | |
| P2: push order, across hops | The same. The audit draws 1 to 3 hops | The same | |
| P3: `done` means that all is delivered | The same, with hot targets, stragglers and `when_quiet` | `cluster.Endgame`, with ten million items held at hops; `model` | Between real hosts, a `done` that is early by less than their clocks differ |
| P4: all that stay get one list, of just the lost | Every failure in the soak; `crashes`, `partition`, `shatter`, `cascade`, `storm` | `fault.crash`, `fault.partition`, `sim` | Over 4,096 real processes |
| P5: a pause or a short cut only delays | The soak; `long_pause`, `long_computation`, `stutter`, `short_cuts`, `cut_of_24_s` | `fault.pause`, `cluster.jam` | Pauses of hours; a debugger |
| P5: a long wait is logged; a pause limit makes a loss | `long_wait`, `pause_limit` | `fault.pause-limit` | On real hosts |
| P6: all that stay agree on each outcome | Every epoch; `crash_at_done`, and the soak's deaths at `done` | `model`, `sim.crash_at_every_step` | |
| P7: progress under any traffic; no conveyor stalls another | Floods at one target, and two conveyors with one neglected. Any hang is a finding | `cluster.Deadlock`, `cluster.Progress` | |
| P7: `push` and `pull` never block; naps are bounded | The audit times every `advance` | `cluster.Sleep` | `push` and `pull` are not timed |
| P8: an item arrives without more pushes or a close | A lone token laps the ranks, in both | `cluster.Progress`; `Porter` and `Gateway` on a virtual clock | The 100 ms, on a real clock |
| P9: memory is bounded, the kernel's included | `long_pause`, `long_wait`, summed over each host | `cluster.memory`; [on 256 machines](../../bench/results/scaling/earlier/README.md) | |
| P10: only the secret gets in; bad bytes do no harm | `impostor`, `strangers`, `damaged_frame` | `hostile`, `fuzz`, `Handshake`, `MessageMac`, `Frame` | The handshake has had [a review](#a-review-of-the-handshake), but not by a cryptographer |
| P11: committed state is back whole, or all are told | Not by the audit or the soak, but by [the checks below](#checks-against-the-list-of-promises) | `state`, `fault.state-*`, `sim.state`; [real power loss](#committed-state) | Faults between real hosts; a directory on a network file system |

## Failures and recovery

From [the guarantees](../../docs/guarantees.md#when-things-go-wrong) and [the reference](../../docs/reference.md#failures).

| Promise | Independently | By the authors |
|---|---|---|
| A crash is told in about 0.3 s, and a cut within the timeout plus 2 s | Both, allowing 1 s for a crash | `relay-chaos run --time-limits`, by hand |
| Each side names the other; rank 0 is not special | The soak; `partition`, `crashes` | `fault.partition`, `fault.crash-rank-0` |
| A dead link names one end; a reset is `broken_link` | `dead_link`, `reset_connection`; the soak's one-way cuts | `fault.dead-link`, `fault.reset-connection` |
| A connection that can't be made names one end, within the timeout plus 2 s | `firewall_against_calls` | `sim` |
| A connection that goes deaf is called afresh, and is `broken_link` after twice the timeout plus 2 s | No | `Dialer`, for the fresh calls. `cluster.cuts` for the failure, and `Watched` for its time |
| A restarted host is named, whoever has its ports | The soak's power losses; `silent_strangers_take_the_ports`, `independent.soak.NarrowPortRange` | `sim.restarted-host-with-taken-ports`, `sim.silent-stranger`, `hostile.DeadAgent` |
| The same promises hold with many agents | The soak with 64 hosts, on one machine; `mass_crash*` | `sim.wide_jobs` |
| A paused process does not hold back the news | `crash_during_pause`, `partition_during_pause` | `fault.pause-beside-crash` |
| A stopped agent only delays; a killed one loses its node | The soak's freezes; `long_pause`, `launcher_crash` | `fault.agent-*`, `fault.random-agents`, `site` |
| One that was named lost can't disturb the rest | The soak's healed cuts; `sleepers_*` | `fault.cut-heals-after-verdict` |
| A leaver hands on the outcome; `exit` is a crash; `abort` reaches all | `slow_goodbye`, `own_accord` | `fault.leave` |
| Only a majority regroups, with dense ranks in the old order; there is one next generation | Every regroup in both; `cut_during_regroup`, `half_formed_generation` | `sim`, `fault.partition` |
| The quorum is of nodes: the death of processes costs no vote, and that of an agent does | `mass_crash*`, `dwindle`, `firewall*` | `fault.crash-all-but-one`, `fault.nodes-*`, `fault.agent-killed-*` |
| `allow_minority` lets any side carry on | `allowed_minority`, with the other side dead | `sim.minority-comes-back_*`, `launcher.test_rejoining`, `fuzz` |
| Replacements and spares get in at a regroup, and only then | The soak; `replacements`, `spares` | `launcher.test_recovery` |
| [Launchers come back](../../docs/guarantees.md#launchers-that-come-back), node rank 0's too | The soak | `launcher.test_rejoining` |
| `relay run` exits with 0 if the job recovered, and takes its processes along if it dies | Every run of the audit; `launcher_crash` | `launcher.test_signals` |
| Start-up errors name who is missing | No | `launcher.test_many_hosts` |
| Running out of descriptors or shared memory is an error | No | `hostile.Descriptors`, `hostile.SharedMemory` |

## The interfaces

| Promise | Made in | Independently | By the authors |
|---|---|---|---|
| Any number of processes on each host | [Guarantees](../../docs/guarantees.md#words) | The audit's shapes, and all that losses leave | `cluster.bench.Shapes` |
| The table of states; `unpull`; pushes to oneself | [Reference](../../docs/reference.md#states) | Every epoch in both | `cluster.Delivery` |
| Misuse is a clear error, in release builds too | The same | A push after the end; `own_accord` | `cluster.Misuse`, `cluster.disagreement` |
| Under `when_quiet`, a delivery may reopen a process, and `done` covers what it pushes | The same | Chains, in both | `cluster.Delivery`, `cluster.Handlers` |
| An option in code wins over the environment; one that can't be met is an error | [Reference](../../docs/reference.md#options) | No | `Plan`, `Environment`, `cluster.Misuse` |
| Calls that take spans do the same | [Reference](../../docs/reference.md#a-conveyor) | Only through C and Python | `cluster.Spans` |
| Packing loses nothing, and saves bytes | [Reference](../../docs/reference.md#packing) | The soak, which also reports the bytes saved | `Packing`, `PackedLink`, `Narrowing`, `cluster.bench.Packing` |
| Containers apply each update once and in order; a gather answers in order | [Updates](../../docs/updates.md#phases) | The soak; `updates_*` | `cluster.Containers`, `cluster.UpdatesLoss` |
| Combining is exact | [Updates](../../docs/updates.md#combining) | The same | `cluster.Combining`, which also checks that hot keys hardly travel |
| Containers, combiners and handlers that feed each other are exact | [Updates](../../docs/updates.md#combining) | No | `cluster.RandomPrograms`, against a serial model |
| Containers that differ, and a local erase inside `for_each`, are misuse | [Updates](../../docs/updates.md#phases) | No | `cluster.DifferingContainers`, `cluster.Maps` |
| Items of variable size arrive whole | [Updates](../../docs/updates.md#items-of-variable-size) | The same, from 0 to 150,000 bytes | `cluster.SizedItems` |
| `done` covers what handlers send | [Updates](../../docs/updates.md#handlers-that-send-more) | The same | `cluster.Handlers` |
| A handler or a combiner's send function that throws fails the phase, and so does destroying a combiner that holds updates | [Updates](../../docs/updates.md#combining) | No | `cluster.Combining`; `cluster.Handlers`, where the handler's exception is a misuse |
| An `ask` that throws asks nothing; a failed job's open phase does not block the next job | [Updates](../../docs/updates.md#phases), `gather.hpp` | No | `cluster.Containers` |
| `try_update` refuses instead of waiting | [Updates](../../docs/updates.md#phases) | Only that Python's `add`, which calls it, is exact | `cluster.Containers`; `python`, in the same way |
| Containers keep their bound, and fail at the overflow cap | [Updates](../../docs/updates.md#memory) | No | `cluster.Handlers`, `cluster.SizedItems` |
| The same promises from C, with codes for errors | [C](../../docs/c-interface.md) | The soak with `soak-c-client c` | `c.relay` |
| bale's states and return values; a failure ends the program, or is survived | [convey.h](../../docs/convey.md) | The soak with `soak-c-client convey` and `convey-fatal` | `c.convey` |
| The same promises from Python | [Python](../../docs/python.md) | The soak with `python_client` | `python` |
| Python converts items only where none is altered | [Python](../../docs/python.md#conveyors) | No | `python` |
| Ctrl-C, threads and forks in Python | [Python](../../docs/python.md#failures) | Only threads | `python` |

## The programs and the documents

| Promise | Made in | Independently | By the authors |
|---|---|---|---|
| Counts are exact, and the same after any loss | [`relay-kmer`](../../docs/kmer.md#count) | `kmer_*` and the soak's `kmer.py`, against a plain count in Python | `kmer.count`, against Jellyfish; `kmer.recovery` |
| Unitigs are bcalm's, and the same on any number of processes | [`relay-kmer`](../../docs/kmer.md#unitigs) | Only that they hold each k-mer once, and match one process's | `kmer.unitigs`, with the rules of `--clean` |
| Output is whole or absent, and a minority writes none | [`relay-kmer`](../../docs/kmer.md#output-is-whole-or-absent) | `kmer_*`; `kmer.py` | `kmer.output` |
| Bad input, a full disk and too little memory are clear errors | [`relay-kmer`](../../docs/kmer.md#errors) | No | `kmer.errors` |
| Programs start under Slurm, Open MPI and MPICH, and outlive losses | [Launchers](../../docs/launchers.md) | No | `site` |
| P1 to P9 over UCX | [Fabrics](../../docs/fabrics.md#the-promises) | No | `fabric`, over UCX's TCP transport only |
| `relay status` names the cause of a wait; statistics are exact | [Observing](../../docs/observing.md) | No | `insight` |
| Runs stay apart; replays and silent crowds do no harm | [Security](../../docs/security.md) | No | `hostile` |
| `relay-chaos` notices a broken promise | [Fault tests](../../docs/chaos.md) | No | `fault`, with planted records |
| Each way of installing works, without root | [Installing](../../docs/installing.md) | No | `packaging` |
| The samples run, and the names in these pages exist | [The index](../../docs/README.md) | No | `docs` |
| Rates, and 31 neighbours in 8 MiB at 4,096 processes | [README](../../README.md) | No | Measured: [performance](../../bench/results/compare/README.md), [scaling](../../bench/results/scaling/earlier/README.md). No test asserts a speed |

## Untested by anyone

- Any commit since 149963b on real machines, or on a kernel other than that of one test machine. The oldest kernel, Linux 4.18, was never booted.
- More than 256 real machines, and the agents on more than 64. RDMA hardware. A physical network: all real hosts were virtual machines
  joined by tunnels.
- NFS and Lustre, Open MPI 5, Intel MPI and UPC.
- That `relay-kmer`'s published files outlive a real loss of power, which takes unsynced data with it.

The independent checkers hold each list to [the one rule](../../docs/guarantees.md#limits-on-failures) for naming a healthy process.
A later loss may wait for the next list. In a one-way cut, or one that heals as it times out, they accept a list of either side.

## Running it all again

    scripts/test                                  # builds, and runs the authors' tests; as root, all of them
    sudo tests/independent/audit.py               # every scenario, with fresh seeds
    sudo tests/independent/soak/local.py --hosts 64 --per-host 16 --timeout 10 --seconds 600

The last is the soak on one machine, with 1,024 processes. Repeat it with `--client` for each of
[the other interfaces](../../tests/independent/soak/README.md#the-other-interfaces). On real hosts, run `kmer.py`
and then `host.py` on each, make faults by any means, list them in a file, and give the gathered records to
`kmer_check.py` and `check.py`. [The soak's page](../../tests/independent/soak/README.md) has the commands.

At f5d7fb6, in a fresh minimal Debian 12 root, `scripts/demo` passed, and `scripts/test` passed 3,838 tests, with none skipped.

Both commands of the README were also run at 33ac458, in a fresh copy of a minimal Debian 12 root that debootstrap had made.
`scripts/demo` passed, and `scripts/test` passed 2,153 tests, with none skipped. At 71f9ab4 one test had failed there,
for the idle CPU that ea7d115 mends. Just before that fix, 1,000 fresh runs of `relay-chaos run` passed, and so did
430,000 fresh seeds of the simulator.

A finding is mended in Relay, with a test that shows it. No seed, limit or workload is changed to make a
run pass, and a run with findings stays in the table below.

## Checks against the list of promises

Models that wrote none of the code held records against [the list](list-of-promises.md), on one machine. Every host was a network namespace with its own `relay run`.
Their judge first got all of 21 planted cases right. The sections after this one describe commits up to 149963b.

| Commit | What ran | Found |
|---|---|---|
| 149963b | 216 jobs with 3,033 faults, at timeouts of 4 s and 30 s, with a pause limit and with delay. 64 more over UCX. 87 jobs in C, `convey.h` and Python under `relay run`, Slurm, Open MPI and MPICH | Known bugs, and 14 new ones: 96 to 99, 124, 125, 128 to 133, and twins of 23 and 48 |
| 32bd2e9 | 171 jobs with 1,863 faults; the same 87 jobs; 79 runs of the audit; a soak of 120 s; about 240 jobs on old, empty, read-only and damaged directories | Bugs 69, 72, 73 and 133 again. New: 126, a case of 142, and four faults in the fixes of 2, 17 and 33 |
| 3bbd24f | 168 jobs with 1,387 faults; the same 87 jobs; 78 of the audit's 79 scenarios (one of 260 processes did not finish on four busy cores); a soak; 8 jobs with over ten million items at hops; about 700 jobs and checks for containers, shortages, strangers and `relay-kmer` | Bugs 69, 72 and 73 again. New: 183 to 190, 192, 193, and a case of 142 |
| 21907ee | Only the campaigns and the plans behind the known bugs, rerun by a developer: 166 jobs with 1,907 faults. Also 4,096 processes as 256 nodes, with one paused for 8 s and one killed: all 8.19 billion updates of the redone phase arrived once and in order | Deaf links that are told late (73) |
| 65b7d43 | 188 jobs with 2,106 faults; the same 87 jobs; 107 runs of the audit; a soak; 853 jobs of committed state and 483 runs of `relay-kmer` under faults; 2,599 jobs in each of which one system call failed; about 900 other jobs and checks | Bugs 73, 142 and 192 again. New: 243, 260, 265, 266, and cases of 134 and 140 |
| 7c30280 | Only the campaigns and the plans behind the known bugs, rerun by a developer: 202 jobs with 2,281 faults. 1,000,000 fresh seeds of the simulator, over timeouts of 2, 4, 10 and 30 s, half of them signed. A few commits later, 4,096 processes as 256 nodes, with one paused for 8 s and one killed: all 8.19 billion updates of the redone phase arrived once and in order | Late news (73, 142), and a cut of 3.45 s that named a host at a timeout of 4 s (190). Twice the judge wanted a spare named for a pause that had ended before it was admitted. Seven seeds broke a rule (211) |
| b42480d | Four testers, each for a part. The core: 451 jobs with 6,261 faults, and 400 with 18,359 from a client and checker of the tester's own; 184 runs of the audit; two soaks. Clients: 133 jobs under Slurm and both MPIs, 100 of them over UCX. Operator's tools: 1,410 jobs of committed state, 1,471 live backups, and 200 simulated power cuts. `relay-kmer` and containers: about 4,100 runs. A developer made 2,000 fresh runs of `relay-chaos run` | Most open bugs again. New: 300, 301, 310 to 312, 320 to 323, 330 to 333, 340 to 342, 350, 351, 360 to 364, and 380 to 382. One chaos run failed (331) |
| ba473ba | 1,000,000 fresh seeds of the simulator, as above | Four had late news (142), and one a short list on a host that woke from a freeze (211) |
| 95d4355 | The core tester's campaigns, rerun by a developer: 309 jobs with 7,423 faults, the audit and a soak. 2,000 fresh runs of `relay-chaos run`. 4,096 processes as 256 nodes, with one paused for 8 s and one killed: all 8.19 billion updates of the redone phase arrived once and in order | A deaf link told late (73), and a majority that lacked the vote of a host that had made way (63). Two false alarms: a tie that the judge gave to the lowest host and not the lowest rank, and a pause of the first of two hosts that passed the limit. All the chaos runs passed |
| dd3a727 | Three testers, each for a part. The core: 932 jobs with about 22,000 faults, the audit and a soak twice each, and single rows. Clients: 348 runs under faults in C, `convey.h` and Python, under Slurm, both MPIs and `relay run`, over TCP and UCX. Operator's tools: about 2,150 jobs of `relay-kmer` under faults, 1,400 on checkpoint directories, and 460 simulated power cuts | Most open bugs again. New: 423 to 427, 430 to 432, 434, 437 to 441, 450, 451, 462, 463, 470 and 471 |
| 1e597f6 | The core tester's campaigns, rerun by a developer: 272 jobs with 7,070 faults, the audit and a soak. 1,155 fresh runs of `relay-chaos run`; the rest of 2,000 were spoilt, as its program was built again meanwhile. 1,000,000 fresh seeds of the simulator. 4,096 processes as 256 nodes, with one paused for 8 s and one killed: all 8.19 billion updates of the redone phase arrived once and in order | Deaf links told late (73), and a crash beside a paused agent (142). The first of two hosts passed the pause limit, and the other was refused, as documented. One epoch with a hot target had not ended after a minute, at a load of 200; it was still delivering 2,400 items a second, and was not traced. Seven seeds broke a rule (142, 211) |

In none did a fault make a conveyor drop, repeat, reorder or alter an item, or say `done` early.
dd3a727 is the last commit for which every part was checked. The latest check, of conveyors, containers, commits, names and exit codes under `relay run`,
has [its own record](promises.md). The open bugs below are today's.

| | Rows |
|---|---|
| Held at dd3a727 | B2; B11, as 4,096 processes on one machine with 2 million updates each; G5, G6, G12, G23, G25, G30, G31, G34, G35; L2; R1 to R3, R7, R8; U1, U3, U5, U7, U8; S1 to S5, S7, S9; X2, X3, X5; K1, K2, K7; C2, C3; Y1 |
| Checked only in part, or only by the authors' tests | K6, O1, O3, I1. After a loss, a hash map's peak was up to half a part above that of S9 |
| Broken then, by a bug that has been fixed since | B1, B3, B4, B7, G1 to G4, X1, where two jobs became one or one became several (14, 300, 350, 421); G33 (178); G27, C1 (432); R5 (441); K3, K5 (437, 439, 470); B12, G26, S6, S8 (17, 33, 34); O2 (134, 140, 381, 386) |
| Broken, by a bug that is open, wholly or in part | B5, G10, G11, G13, G14, G22, G24 (58, 65, 76, 77, 142, 185, 211); B6, G15, G16, F1 (72, 73, 234, 235, 266); B8, G9, G17, G18, G21 (64, 68 to 70, 163, 190, 200, 268, 352, 442); B9, U2, Y3 (38, 56, 171); B10, G8, U9 (169, 233, 340); G7 (78); G19, G20 (135, 452, 463); G28, R6 (340); G29, G32 (63, 218); L1, L3, L4 (58, 135, 424, 530); R4 (189); S10 (520); U6 (249); X4 (45, 70); K4 (438); K8 (53) |
| Kept only within [the limits of committed state](../../docs/state.md#what-is-promised) | B13, B14 |
| Not checked | A real power cut, a real control group, a kernel older than this machine's, RDMA, and network file systems |

[The journal](../82-where-the-documents-promise-less.md) goes through the rows D1 to D18.
K8 does not cover [a cut that leaves a valid file](../../docs/kmer.md#errors), which no reader can see.

A row that held here may still have a [known issue](../../tests/known_bugs/README.md) that these runs did not meet.

## A check of the agents

A model that had written none of it held records against the guarantees, on 8 cores of one machine whose load was 25 to 350. Beside
the audit and the soak ran a client and a checker of its own, which are not in the tree. Each of those jobs had 2 to 8 hosts, or 64 to 96,
and a timeout of 4 s. Up to four faults overlapped: kills and stops of processes and agents, power losses, splits, one-way cuts,
firewalls, and dead links between agents or for data alone. Some had restarts or spares. No item was dropped, repeated, reordered or
altered, no `done` came early, no generation had a rival, and nothing hung.

| Commit | The audit | The soak | Overlapping faults |
|---|---|---|---|
| 54e1e8e | All 79 scenarios, and 17 more runs of one | 8 x 4 and 64 x 2, 200 s each | 270 jobs: 100 under `mpirun`, 12 large |
| fcb4ac8 | 28 runs of that one | 64 x 2, 130 s | 139 jobs: 55 under `mpirun`, 12 large |
| fcb4f64 | All 79, without findings | 8 x 3 and 64 x 1, 150 s each, without findings | 87 jobs: 52 under `mpirun`, 9 large |
| eed8068 | | 64 x 2 with only the containers. Two phases of a minute were done. The soak killed the launchers in the third, past its grace, and its checker flagged that loss | 23 jobs: 10 under `mpirun` |

| Finding | Now |
|---|---|
| A firewall against new calls cost one host after another, and could leave the minority to go on: 8 of 18 runs of `firewall_against_calls` | Mended in 84e657a |
| Under `mpirun`, a host whose processes died during a cut gave up its vote, and the majority was refused | Mended in fcb4f64, except under Slurm |
| With no fault, an idle link among 70,000 sockets was taken for deaf: 3 times, in slow phases. Its ends probed in step, and the kernel seems to have dropped the probes as old | Mended in eed8068. Only the soak at that size shows it; `cluster.DeafLinks` checks that the ends stay out of step |
| A paused agent whose connections were reset for a second was named | Mended by signed connections. Without them it stands, as [a limit](../../docs/guarantees.md#limits-on-failures) |
| Where an agent woke during a split, running hosts were told after 6.6 s and 9.0 s. Two one-way cuts took 6.0 s and 6.3 s, and one crash 1.26 s | It stands. With no pause or other cut, the medians were 0.4 s for a crash and 4.0 to 4.3 s for a cut |

The simulator's checkers excuse a little more than the guarantees do. They let a node be named after a cut of half the timeout
beside a firewall against calls, or if it is a newcomer that two minorities admit. And they accept
`broken_link` beside a process that has let go of its conveyor.

This check did not cover real hosts, over 96 agents, the default timeout but for one cut, Slurm, MPICH, UCX, committed state,
the interfaces other than C++, or delay on the wire. Only the audit tried a pause limit and `allow_minority`.

## What was found

The rest of this page is from before [one agent a node](../80-one-agent-a-node.md), which replaced the watches that it
speaks of, and some of the tests that it names.

The independent runs and reviews found the faults below. In none did a conveyor drop, repeat,
reorder or alter an item, or say `done` early. But the layers above it went wrong: `Combiner` lost or repeated
updates, and Python altered items. Names with a capital letter are unit tests, or classes in the named test.

| Finding | Mended in | Regression test |
|---|---|---|
| No launcher could rejoin once node rank 0's had gone, not even that one | 9ff4280 | `launcher.test_rejoining`: `NodeZero`, `RealProgram` |
| A launcher that was started again after a power loss was turned away | 9ff4280 | `launcher.test_rejoining`: `PowerLoss` |
| A one-way cut named healthy ranks, or ended the job: the majority took the minority's list | 169fbf3, 88bf50d | `sim.one-way-split`, `sim.one-way-cut-beside-a-sleeper`, `Blame` |
| So did a cut that healed at about the timeout | 88bf50d. Some cases remained | `sim.split-heals-at-the-timeout`, `FivePairs` |
| After a power loss, a dead process passed for paused if a new one had its port. The job hung, and one list seems to have lacked a rank for the same reason | 38f9b80. Another program on the port did that until the agents | `independent.soak.NarrowPortRange`, `MeshTest`, `Watch` |
| That fix had the last survivors of a crash refused, if replacements took the ports of the dead | f482e7c | `MeshTest`; the audit's `mass_crash_with_restarts` |
| If a dead process's port was taken, its crash was hidden and its node-mates were paused, a healthy host was named. The simulator found this | 019e815 | `sim.taken-port-beside-a-sleeper`, `TakenPort`, `InquiryTest` |
| Strangers at the ports of a restarted host delayed the list by several timeouts. A review found this | a0ac8d3. A delay remained until the agents | `sim.restarted-host-with-taken-ports`, `InquiryTest` |
| Python reported an epoch that a script gave up as `aborted`, and not as `misuse` | 8dcbfb5 | `python.test_failures`, `independent.soak.python.Rehearsal` |
| The documents did not say that item sizes may differ on an elastic conveyor | 8dcbfb5 | None: only the documents changed |
| In C, `epochs_done` could count an elastic conveyor's failed epoch | ddd5972 | `SizedConveyor` |
| On real hosts, an epoch failed with `broken_link`: one live process could not connect to another. That was 8 s into 5% packet loss, and 31 s after a cut of 3 s round the caller's host. It was seen once, at 520f3b9 | 1769a3e, if our reading is right: see below | `Line` |
| With 16 or more processes on a core, a crash was told after up to 1.4 s, where the check allows 1 s | It stands | No test. It was seen in several soaks |
| On 64 machines, a phase of the containers with scarce assembly memory and one hot target was still delivering after 237 s, when the soak stopped it | It stands: see [the runs](#runs) | No test |
| A launcher that had only waiting replacements left ended them, and did not log why | 8f86f95 | `launcher.test_recovery`: `Dismissals` |
| A split of 272 hosts that healed at the timeout cost three healthy hosts of the larger side | Only in part, by f1adbcd: the same seed then cost two. [The rule](../../docs/guarantees.md#limits-on-failures) now allows either side | `Blame`, `sim.wide-split-heals-at-the-timeout` |
| In the simulator, survivors were refused when a port was taken before the closes arrived, and a process that was cut off with no watch left hung | a17f31d, 5c1c5a5 | `TakenPort`, `sim.port_taken_before_the_close`, `sim.cut_off_with_no_watch_left` |
| In the simulator, a whole side whose watches all stayed inside it still hung in a regroup | By the agents | `sim.cut-in-regroup-after-many-crashes` |
| A waiting process used 5% of a core, once | ea7d115 | `Sleep` |
| The first `pull` after an `advance` could miss an item that had been put back | 5337565 | `Porter` |
| 16,384 processes named each other lost, with no fault | 1bc2e22, 894b160 | `Lookout`, `Hesitation` |
| A `Combiner` that was destroyed early, or that fed an earlier container, lost updates in a phase that was `done`. One whose function threw could repeat them | 533b990, 65eeda8 | `cluster.Combining` |
| A job that made some 28,000 conveyors in a minute ran out of ports | 69457a4 | `WaveLinks`, `cluster.Lifetime` |
| Python altered lists that did not fit the item's type, and `relay-kmer` read `-k 021` as 17 | c0b1fd9, e0ecff5 | `python`, `kmer.errors` |

The `broken_link` that was seen on real hosts is raised only when one call has had no answer for twice the timeout plus 2 s. So the call
went unanswered from the start of its generation, and yet its host was not silent. A path on which answers take
over 5 s gave the same failure on one machine, and so did one with some dead routes. Both are
[mended](../26-calls-that-go-unanswered.md). Nothing shows whether the real network was in either state.

The soak had faults of its own. It missed a host that was told two things about itself (mended in
fe78fde), let a cut that had long healed excuse a loss (4c8c79d), misread a fatal failure that a log
line followed (5d8e483), and filed a process under the wrong job (967af0f). `soak_test.py` and `stories_test.py`
hold all but the third. It also let a refused process's own exit excuse leaving it out (0af6955, with a story).
Of 24 records that were then checked both ways, only the two of the 272 hosts' split were judged differently.

## A review of the handshake

A model that had not written it reviewed the handshake at 4ecadc7, as a local or remote user without the secret. It read
the proofs, keys and MACs, every kind of call between processes, start-up under `relay run` and other launchers, and
`relay status`. They found no way to get in, to forge or replay a message, to have a key or nonce used twice, or to
crash a process. They did find these:

| Finding | Now | Regression test |
|---|---|---|
| Any local user could stall a process or a launcher at will, by passing it a socket that lingers when closed. Under a pause limit, a healthy rank was named | Mended from Linux 6.16, and [later](../bugs/37-lingering-socket.md) for older kernels | `hostile.Lingering` |
| The word that a process has given way to a new one was bound to a TCP address, but not to a local socket's name. A stranger at a dead process's socket could pass it on from a living one | Mended | `Handshake` |
| Run by root, `relay status` believed a key and an address that another user had handed to a set-user-ID program | Mended | `Card` |
| [Security](../../docs/security.md) promised that a loss is told although a stranger relays calls. One who holds back the last message is waited for, like one who says nothing | The page says so | None |

The tests that ccc8c6b changed in `hostile`, `MeshTest` and `ChannelTest` are as strict as those that they replace.
Not examined: UCX, shared memory and data frames beyond their keys, what a holder of the secret can do, timing, and
kernels before 6.16. Start-up under other launchers was read, but not attacked.

## A check of pools, credit and flushing

A model that had not written them read the shared pools, the porter and the gateway at 1722abc, and held records of jobs under
faults against P1 to P9. Naps were unbounded (`RELAY_MAX_NAP_S=1000`). The one machine had a load average of 300 to 2,000.
No item was dropped, repeated, reordered or altered, no `done` came early, and nothing hung. Reading found these:

| Finding | Mended in | Regression test |
|---|---|---|
| On a shared core, `flush()` left a batch unannounced while another writer's stream to the same reader was open. With both writers away from `advance`, it arrived when one came back, 4.5 s late | 0738bdd | `TwoStreams` |
| A reader woke one waiting writer. If that one was paused or had given up, and the pool was jammed, the others slept out their naps although they had room | 88916a8 | `TwoWaiters` |
| `sim.port_taken_before_the_close` and `sim.cut_off_with_no_watch_left` passed with their fixes taken out | Stories beside them, which then fail 5 of 30,000 runs and 82 of 3,000 | `sim.ports-taken-before-the-closes`, `sim.cut-off-with-no-watch-left` |

The audit's shapes were replaced by 24 hosts of about 1 process, 17 of 4 on two hops, 8 of 4, 2 of 12, 3 of 2 and ragged ones, on
4 or 6 cores. Half of its jobs had nearly the least memory that fits.

| Commit | What ran | Findings |
|---|---|---|
| 1722abc | The audit, 44 runs: 1,596 epochs, 921 million items, 462 faults | One crash was told after 1.18 s, at a load of 1,500 |
| 1722abc | The soak for 90 s each on 24 x 1, 17 x 4, and 8 x 4 with tiny buffers: 128 epochs done and 44 failed | 1, on 17 x 4 (seed 381589189): a cut of 4.4 to 4.8 s, at a timeout of 5 s, cost a healthy host of each side. That fitted a limit of that design, and was not traced further |
| 1722abc | `relay-chaos run`, seeds 1 to 40 and 30 fresh ones: 10,632 epochs done | None |
| 88916a8 | The audit, 40 runs: 1,839 epochs, 1.5 billion items, 331 faults | 2 (`long_pause` 741818413, `long_wait` 741818415): a paused launcher got SIGHUP as the shell that had started the audit ended. A paused `sleep` gets the same there. Both seeds passed in the foreground, the second at 1722abc |
| 88916a8 | The soak for 50 s on 8 x 4 and 60 s on 17 x 4: 107 epochs done and 18 failed. `relay-chaos run`, 20 fresh seeds | None |

The old tests of `cluster.jam` required that packets be dropped, which credit now prevents. The new ones forbid any drop or
back-off, and are as strict. But no test now shows that a sender keeps retrying steadily if a receiver's kernel does drop.
The other changed tests are as strict as before, once `c.relay` again expects bytes on the wire of every rank on one or two hops.

Not checked: real hosts, over 68 processes, UCX, races under a sanitizer, P8's bounds on a real clock, and what the two mends
do to speed. The records show a hang, but not a stall that a nap ends.

## Committed state

A model that had not written `State` checked it in three ways, and [the journal](../76-testing-a-commit.md) says why.

| Commit | What ran | Findings |
|---|---|---|
| b9a677a | 294 real power cuts on 3 virtual machines with ext4, under jobs of 1 to 6 processes that had confirmed 12,564 commits. After each, a job of another size checked all that it restored | None. 154 cuts left an unfinished commit, and 17 one that nobody had been told of |
| b9a677a | The same without any `fsync`, and without those of files: 48 and 50 cuts | Every cut lost or damaged a confirmed commit, as it should |
| b9a677a | 20 jobs that filled a real disk. A new job read the last commit, both before and after room was made | The message advised freeing memory |
| 160ec30 | `relay-state-sim`, 30,000 fresh seeds | 80 runs undid a commit, for the first three reasons below |
| 2945738, with those mended | `relay-state-sim`: 96,000 fresh seeds, and 200,876 runs of small ones with a fault at each step in turn | None |
| 160ec30 to 2945738 | `relay-chaos run --state`, 448 fresh seeds, the last 96 at 2945738: 27,787 commits and 1,291 restores, of which 215 kept part of a phase. Faults struck 246 commits, 252 restores and 423 resumable phases, and 81 jobs lost too many copies | None |

| Finding | Regression test |
|---|---|
| A process made the directory and died before syncing its parent. Nobody synced that later, so a power cut could take all commits | `sim.state.job-killed_at_every_step` |
| A restore took a commit from disk whose rename had not been synced, and a power cut then undid it | The same |
| The first commit was `done` only for a lost process, and too many copies were gone. The survivors started afresh in silence | `RestorePlan` |
| A full disk was taken for a shortage of memory | `state.directory.FullDisk` |

All four are mended. The real power cuts could not have shown the first two, since on ext4 any `fsync` saves all new names.

Two copies and the hand-over were [checked by another](commits.md) at 57ba1a4a, with 559 drawn jobs in C++ and Python on up to 7 nodes of one machine.
They lost two processes or nodes, or had leavers among crashes and pauses, and no commit was wrong or gone. `state.events.*` tests the repairs that followed.

## Runs

| Commit | Where | Size | What ran | Faults | Findings |
|---|---|---|---|---|---|
| 2a4c822 | 8 machines | 128 processes | The soak for 345 s: 169 epochs done and 49 failed, in 14 generations, with 1.8 billion items in the done ones | 39 processes killed, 2 paused; 1 freeze, 2 power losses, 4 cuts (1 one-way), 1 spell of packet loss, 1 host destroyed | None |
| 2a4c822 | 8 machines | 128 processes | `kmer.py`, 4 runs of 0.6 to 3.2 Gbases; 3 regrouped | 1 each: host 0's power, host 0 cut off with two others, a host's processes killed, a freeze | None |
| c71e22a | 64 machines | 1,024 processes | `kmer.py`, 1 run of 26 Gbases, which regrouped | Host 0's power | The answer was right. The checker objects that one host's record is missing: the next run destroyed that host before the records were gathered |
| c71e22a | 64 machines | 1,024 processes | The soak for 220 s: 57 epochs done and 23 failed, in 12 generations | 22 processes killed, 19 paused; 1 freeze, 2 power losses, 2 cuts, 1 host destroyed; 7 dead links | 7 against the planned faults, all about one host. None once the dead links are listed |
| 079a932 | One machine | Up to 32 processes | The audit's `allowed_minority`, 6 runs: 819 epochs, 17 million items | 6 cuts, and all killed beyond each | None |
| Up to ef50ee8 | One machine | 8 to 128 processes | The soak, 10 runs: 1,235 epochs done and 357 failed | 578 processes killed, 298 paused; 21 freezes, 24 power losses, 83 cuts (26 one-way), 11 spells of packet loss, 8 hosts destroyed | Healthy ranks named after cuts, in 2 runs |
| Up to ef50ee8 | One machine | 1,024 processes | The soak, 2 runs of one seed: 47 epochs done and 28 failed | In each about 30 processes killed, 2 paused; 1 cut, 1 host destroyed | The first was still in a phase long after the end, and took 8 killed processes for crashed. The second, with the soak changed as in 343d11f, had none |
| 9d4d178 to 2da5b03 | One machine | 15 to 256 processes | The soak through C, `convey.h` and Python, 18 runs: 6,560 epochs done and 257 failed | 458 processes killed, 238 paused; 30 freezes, 42 power losses, 99 cuts (30 one-way), 20 spells of packet loss, 18 hosts destroyed | Cuts that ended the job, Python's wrong reason, a late time. Four runs also met mistakes in the new clients |
| 520f3b9 | One machine | Up to 256 processes | The whole audit, 143 runs: 30,108 epochs, 3.0 billion items | 572 | 1: the last survivor of 64 was refused |
| 520f3b9 | One machine | 64 processes | The soak through C, `convey.h` both ways and Python, 180 s each: 2,176 epochs done and 85 failed | 142 processes killed, 63 paused; 6 freezes, 18 power losses, 26 cuts (7 one-way), 9 spells of packet loss, 4 hosts destroyed | None |
| 520f3b9 | One machine | 64 processes | `kmer.py`, 6 runs of 0.6 to 3.2 Gbases; 5 regrouped | 1 each: 2 power losses, 3 cuts (1 one-way), a freeze | None |
| 520f3b9 | One machine | 16 to 256 processes | The 5 soaks that had shown the cuts and the hang, with their old seeds, one of them 12 times: 1,207 epochs done and 143 failed | 109 processes killed, 5 paused; 3 freezes, 10 power losses, 37 cuts (17 one-way), 1 spell of packet loss, 3 hosts destroyed | Those did not come again. `epochs_done` was wrong in 2 runs |
| f482e7c | One machine | 1,024 processes | The soak for 540 s: 230 epochs done and 33 failed, in 16 generations | 29 processes killed, 71 paused; 3 freezes, 3 power losses, 6 cuts (1 one-way), 1 spell of packet loss, 1 host destroyed | No wrong outcome. One crash was told after 1.17 s, of which the process took 0.45 s to die |
| 8dcbfb5 | 64 machines | 1,024 processes | The soak through C, for 175 s: 18 epochs done and 3 failed, with 28 million items | 17 processes killed, 33 paused; 1 freeze, 1 power loss, 1 cut, 1 spell of packet loss; 20 dead links | The job hung in a regroup after host 0's power loss, until it was ended. 3 more were about the host with the dead links, and went once those were listed |
| 8dcbfb5 | 64 machines | 1,024 processes | The soak through `convey.h`, for 175 s: 324 epochs done and 6 failed, with 716 million items | 14 processes killed, 17 paused; 1 freeze, 1 power loss, 2 cuts | None |
| 8dcbfb5 | 64 machines | 1,024 processes | The soak through Python, for 175 s: 110 epochs done and 12 failed, with 3.7 billion items | 37 processes killed, 16 paused; 1 power loss, 3 cuts (1 one-way) | No wrong outcome. One crash was told after 1.39 s, to the last processes to begin that epoch |
| 8dcbfb5 | 64 machines | 1,024 processes | The soak through `convey.h` with fatal failures, for 150 s: 270 epochs done and 6 failed, in 7 jobs, with 115 million items | 8 processes killed, 2 paused; 1 power loss, 3 cuts (1 one-way) | 2: a list lacked one rank of a host that had lost power, and the client took a log line for the failure |
| 520f3b9 | 64 machines | 1,024 processes | The soak for 1,230 s: 435 epochs done and 108 failed, in 48 generations, with 75 billion items | 224 processes killed, 161 paused; 4 freezes, 9 power losses, 15 cuts (4 one-way), 4 spells of packet loss, 1 host destroyed; 15 dead links | 1 stands: `broken_link` between two live processes. 13 more were about the host with the dead links, and went once those were listed. An old copy of the destroyed host's record drew 448 false ones |
| ddd5972 | One machine | Up to 260 processes | The whole audit, 97 runs of its 75 scenarios: 7,158 epochs | 331 | None |
| ddd5972 | One machine | 64 processes | The soak through C (the 2 seeds that had shown `epochs_done`), `convey.h` both ways and Python, 150 to 180 s each: 2,265 epochs done and 105 failed | 152 processes killed, 37 paused; 9 freezes, 19 power losses, 40 cuts (13 one-way), 3 spells of packet loss, 5 hosts destroyed | None |
| ddd5972 | One machine | 64 processes | `kmer.py`, 6 runs; 5 regrouped | 1 each: 2 power losses, 3 cuts (1 one-way), a freeze | None |
| ddd5972 | One machine | 1,024 processes | The soak for 300 s, and about 85 s more to end a slow phase of the containers: 89 epochs done and 31 failed, in 13 generations | 74 processes killed, 31 paused; 2 freezes, 3 power losses, 2 cuts (1 one-way), 1 spell of packet loss, 1 host destroyed | None |
| de43187 | 64 machines | 1,024 processes | The soak for 1,230 s: 435 epochs done and 123 failed, in 45 generations, with 83 billion items | 157 processes killed, 111 paused; 4 freezes, 10 power losses (6 of host 0), 16 cuts (4 one-way), 4 spells of packet loss, 1 host destroyed | None |
| de43187 | 64 machines | 1,024 processes | `kmer.py`, `count` and `unitigs`, of 26 Gbases each; both regrouped | 1 each: host 0's power, host 0 cut off with 16 others | None |
| de43187 | 64 machines | 1,024 processes | The soak through C that had hung, with its seed and its planned faults: 106 epochs done and 5 failed, with 453 million items | 17 processes killed, 33 paused; 1 freeze, 1 power loss, 1 cut, 1 spell of packet loss | None |
| 5a887a6 | One machine | Up to 260 processes | The whole audit, 152 runs of its 75 scenarios: 30,281 epochs, 8.4 billion items | 592 | None |
| 5a887a6 | One machine | 64 processes | The soak through C++, C, `convey.h` both ways and Python, 180 s each: 2,617 epochs done and 102 failed | 163 processes killed, 93 paused; 8 freezes, 16 power losses, 42 cuts (10 one-way), 9 spells of packet loss, 5 hosts destroyed | 1, with fatal failures, and the checker's own: it filed a process under the job before, and so took a killed rank for healthy. As of 967af0f it finds nothing in that record |
| 5a887a6 | One machine | 64 processes | `kmer.py`, 6 runs; 5 regrouped | 1 each: 2 power losses, 3 cuts (1 one-way), a freeze | None |
| 5a887a6 | One machine | 1,024 processes | The soak for 300 s: 153 epochs done and 16 failed, in 11 generations | 22 processes killed, 35 paused; 2 freezes, 1 power loss, 4 cuts, 1 spell of packet loss, 1 host destroyed | No wrong outcome. One crash was told after 1.21 s, at a load average of over 300 |
| 5a887a6 | One machine | 272 hosts of 1 process | The soak for 240 s, with `local.py` given addresses for over 254 hosts: 184 epochs done and 15 failed, in 10 generations, 3 of which had under 257 hosts | 7 processes killed, 6 paused; 1 freeze, 1 power loss, 3 cuts (1 one-way), 1 spell of packet loss, 1 host destroyed | 1: during a regroup, a cut of 8.6 s parted 49 hosts from 223, at a timeout of 10 s. Three healthy hosts of the larger side were left out, and came back at the next regroup. The checker flagged two of them |
| 5a887a6 | 64 machines | 1,024 processes | The soak for 1,260 s: 423 epochs done and 124 failed, in 41 generations, with 117 billion items | 116 processes killed, 157 paused; 4 freezes, 9 power losses (5 of host 0), 15 cuts (4 one-way), 4 spells of packet loss, 1 host destroyed | None |
| 5a887a6 | 64 machines | 1,024 processes | The soak through Python, for 175 s: 106 epochs done and 11 failed, with 2.8 billion items | 50 processes killed, 1 paused; 1 freeze, 1 power loss, 2 cuts (1 one-way) | None. One crash was told after 1.10 s, which is within the allowance for the clocks |
| 5a887a6 | 64 machines | 1,024 processes | The soak through `convey.h`, for 175 s: 492 epochs done and 8 failed, with 772 million items | 37 processes killed, 16 paused; 1 freeze, 2 power losses, 2 cuts (1 one-way) | None |
| 5a887a6 | 64 machines | 1,024 processes | The soak through C, for 175 s: 77 epochs done and 7 failed, with 214 million items | 21 processes killed, 35 paused; 2 power losses, 2 cuts | None |
| 5a887a6 | 64 machines | 1,024 processes | The soak through `convey.h` with fatal failures, for 175 s: 285 epochs done and 3 failed, in 4 jobs, with 287 million items | 18 processes killed, 77 paused; 1 freeze, 1 power loss, 1 cut, 1 spell of packet loss | None |
| 5a887a6 | 64 machines | 1,024 processes | `kmer.py`, 4 runs: `count` twice, `unitigs` and `count --updates`; 3 regrouped | 1 each: host 0's power, host 0 cut off with 16 others, host 40's processes killed, a freeze | None |
| f1adbcd | One machine | Up to 260 processes | The whole audit, 99 runs of its 75 scenarios: 15,702 epochs, 24 billion items | 341 | 1: `spares_behind_a_cut` did not end within 45 s. It was starved: see below |
| f1adbcd | One machine | 64 processes | The soak through C++, C, `convey.h` both ways and Python, 180 s each: 2,514 epochs done and 115 failed | 125 processes killed, 51 paused; 13 freezes, 15 power losses, 40 cuts (13 one-way), 6 spells of packet loss, 5 hosts destroyed | None |
| f1adbcd | One machine | 64 processes | `kmer.py`, 6 runs; 4 regrouped | 1 each: 2 power losses, 3 cuts (1 one-way), a freeze | None |
| f1adbcd | One machine | 1,024 processes | The soak for 300 s: 121 epochs done and 34 failed, in 11 generations | 97 processes killed, 18 paused; 2 power losses, 3 cuts, 3 spells of packet loss, 1 host destroyed | None |
| f1adbcd | One machine | 272 hosts of 1 process | The soak for 240 s, with the seed that had shown the split (88322049): 168 epochs done and 15 failed, in 10 generations | 7 processes killed, 7 paused; 1 freeze, 1 power loss, 3 cuts (1 one-way), 1 spell of packet loss, 1 host destroyed | 1: the same cut cost 2 healthy hosts of the larger side, beside 36 of the smaller. The checker finds it only as of 0af6955 |
| f1adbcd | One machine | 272 hosts of 1 process | The soak for 240 s, with a fresh seed: 130 epochs done and 18 failed, in 13 generations | 5 processes killed, 3 paused; 1 freeze, 3 power losses, 2 cuts, 1 spell of packet loss, 1 host destroyed | None. A cut of 11.6 s between 116 hosts and 156 cost only hosts of the smaller side |
| f1adbcd | One machine | Up to 20 processes | 8 of the audit's network scenarios, to try the addresses of ce8b08f: 1,610 epochs | Cuts, firewalls, a reset and strangers | None |
| ce8b08f | One machine | Up to 260 processes | The whole audit, 132 runs of its 75 scenarios: 34,063 epochs, 4.7 billion items | 543 | None |
| ce8b08f | One machine | 64 processes | The soak through C++, C, `convey.h` both ways and Python, 180 s each: 2,407 epochs done and 120 failed | 123 processes killed, 85 paused; 6 freezes, 24 power losses, 37 cuts (14 one-way), 9 spells of packet loss, 5 hosts destroyed | None |
| ce8b08f | One machine | 64 processes | `kmer.py`, 6 runs; 4 regrouped | 1 each: 2 power losses, 3 cuts (1 one-way), a freeze | None |
| ce8b08f | One machine | 1,024 processes | The soak for 150 s: 52 epochs done and 17 failed, in 6 generations | 33 processes killed, 6 paused; 2 freezes, 3 power losses, 1 host destroyed | None |
| ce8b08f | One machine | 272 hosts of 1 process | The soak for 240 s, with seed 88322049: 145 epochs done and 8 failed, in 9 generations | 7 processes killed, 7 paused; 1 freeze, 1 power loss, 3 cuts (1 one-way), 1 spell of packet loss, 1 host destroyed | None. But this time the cut of 8.6 s cost no host of either side, so the run does not show that the split is mended |
| 4f09fdb | One machine | Up to 260 processes | The whole audit, 127 runs of its 75 scenarios: 21,833 epochs, 2.1 billion items | 540 | None |
| 4f09fdb | One machine | 64 processes | The soak through C++, C, `convey.h` both ways and Python, 180 s each: 2,264 epochs done and 122 failed | 165 processes killed, 66 paused; 12 freezes, 25 power losses, 33 cuts (9 one-way), 12 spells of packet loss, 5 hosts destroyed | None |
| 4f09fdb | One machine | 64 processes | `kmer.py`, 6 runs; 4 regrouped | 1 each: 2 power losses, 3 cuts (1 one-way), a freeze | None. One power loss took 12 s to act, and its run ended without a regroup |
| 4f09fdb | One machine | 1,024 processes | The soak for 300 s: 154 epochs done and 40 failed, in 11 generations | 7 processes killed; 5 cuts (2 one-way), 2 spells of packet loss, 1 host destroyed | None |
| 4f09fdb | 64 machines | 1,024 processes | The soak for 1,260 s, and 120 s of grace: 281 epochs done and 125 failed, in 40 generations, with 30 billion items | 132 processes killed, 152 paused; 4 freezes, 7 power losses (4 of host 0), 15 cuts (3 one-way), 4 spells of packet loss, 1 host destroyed | No wrong outcome. 1: the last phase had not ended after 237 s, and the soak stopped the job. See below |
| 4f09fdb | 64 machines | 1,024 processes | The soak through Python, for 175 s: 121 epochs done and 5 failed, with 1.0 billion items | 17 processes killed, 4 paused; 1 power loss, 1 cut (one-way), 1 spell of packet loss | None. One crash was told after 1.06 s, which is within the allowance for the clocks |
| 4f09fdb | 64 machines | 1,024 processes | The soak through `convey.h`, for 175 s: 291 epochs done and 4 failed, with 472 million items | 1 process killed, 33 paused; 2 power losses, 3 cuts (1 one-way) | None |
| 4f09fdb | 64 machines | 1,024 processes | The soak through C, for 175 s: 82 epochs done and 8 failed, with 287 million items | 32 processes killed, 2 paused; 1 freeze, 1 power loss, 2 cuts | No wrong outcome. 1: a crash of 13 processes was told after 1.40 s |
| b9db835 | One machine | 6 to 128 processes | A separate client and checker, not in the tree, 150 runs on 1 to 3 hops, some on links of 20 to 500 Mbit/s: 13,248 epochs done and 199 failed, with 4.1 billion 16-byte items whose second word ranged from constant to random; 1,351 commits and 350 restores, of which 106 kept part of a phase. It noticed 4 planted errors | 408 kills of processes or nodes, 294 pauses of up to 45 s, 79 cuts, 66 jobs killed and started again from a directory | None, nor in 486 runs with 2,880 faults at decd4a2 and cd7d99e. Before those, 8 runs raised a false alarm, since the checker misdated a process that it killed twice |
| b9db835 | One machine | The audit's sizes, and 32 processes | The audit, 75 runs: 9,494 epochs. The soak for 150 s: 138 epochs done and 21 failed | 296 in the audit. In the soak 15 processes killed; 5 cuts, 1 power loss, 1 spell of packet loss, 1 host destroyed | None |

The machines were virtual, of one core each, with an MTU of 1,500 and a timeout of 10 s. Items are those
delivered in done epochs. Dead links were never planned: the tunnels between one host and several others
did not come up, or did not heal after a cut, and Relay named that host each time it came back. Which links
were dead is from the machines' own monitor, which reported them before the records were checked. It gives
no times, so each counts from the start of the run or of the cut that had crossed it. At 520f3b9 two were
first dated from a later cut, which left 11 of the 13.

The starved run (seed 646902104) shared 8 cores with two of the audit's other jobs, which flood with 340 processes.
When it was stopped, its epoch had delivered 961,272 of 987,421 items, and was still delivering. We replayed it to find the cause.
That epoch took at most 0.12 s without those jobs, in 3 replays. Beside them it took 41 s, and then over 45 s. It
took 17 s on one core with 8 busy loops, and over 45 s with 32. The limit is unchanged, so the audit may find this again.

The phase that did not end (seed 5860, generation 39, round 7) was the containers' hardest: 1,008 processes send large
parcels to one target, which has room to assemble only one at a time. No fault was in play. Every process was still taking
deliveries in the last 20 s, so the checker calls it slow and not hung, and asks for a longer `--grace`. The run was not
repeated. So nothing shows that the phase would have ended, and its accounts were never balanced. At 5a887a6 a phase of the
containers ended after 114 s. A copy of the record from 12 s before the stop drew a finding under P7, since it just breaks off.

The one machine had 32 cores, and a load average of up to 598. Where no other fault was in play, the last
survivor was told after these times. The soak's report counts epochs; items were summed from the records.

| Soaks | Timeout | A crash | A cut, or a silent host |
|---|---|---|---|
| 64 processes at 520f3b9, with fresh seeds | 3 s | At most 0.41 s, in 10 cases | At most 4.26 s, in 29 |
| 1,024 processes at f482e7c | 10 s | At most 1.17 s, in 5 cases; the median was 0.69 s | At most 10.78 s, in 6 |
| 64 machines at 8dcbfb5, the 3 soaks that did not hang | 10 s | At most 1.39 s, in 11 cases | At most 11.49 s, in 7 |
| 64 machines at 520f3b9 | 10 s | At most 1.11 s, in 12 cases; the median was 0.55 s | At most 12.82 s, in 12 |
| 64 machines at de43187 | 10 s | At most 0.80 s, in 10 cases | At most 12.40 s, in 21 |
| 64 processes at 5a887a6 | 3 s | At most 0.35 s, in 16 cases | At most 3.97 s, in 36 |
| 1,024 processes at 5a887a6 | 10 s | At most 1.21 s, in 3 cases; the median was 0.52 s | At most 10.93 s, in 4 |
| 272 hosts on one machine, at 5a887a6 | 10 s | At most 0.36 s, in 2 cases | At most 9.87 s, in 2 |
| 64 machines at 5a887a6, the soak of 1,260 s | 10 s | At most 0.78 s, in 9 cases; the median was 0.43 s | At most 11.71 s, in 11 |
| 64 machines at 5a887a6, the 4 other soaks | 10 s | At most 1.10 s, in 9 cases | At most 10.77 s, in 7 |
| 64 processes at f1adbcd | 3 s | At most 0.48 s, in 20 cases | At most 3.73 s, in 38 |
| 1,024 processes at f1adbcd | 10 s | 0.78 s, in 1 case | At most 10.58 s, in 4 |
| 272 hosts on one machine, at f1adbcd and ce8b08f | 10 s | At most 0.43 s, in 7 cases | At most 10.57 s, in 8 |
| 64 processes at ce8b08f | 3 s | At most 0.68 s, in 13 cases | At most 4.11 s, in 43 |
| 1,024 processes at ce8b08f | 10 s | No case | At most 13.24 s, in 3. That power loss took up to 2.5 s to act, which the checker allows for |
| 64 processes at 4f09fdb | 3 s | At most 0.52 s, in 21 cases | At most 8.16 s, in 45. That power loss took up to 5.3 s to act |
| 1,024 processes at 4f09fdb | 10 s | 0.48 s, in 1 case | At most 11.54 s, in 7 |
| 64 machines at 4f09fdb, the soak of 1,260 s | 10 s | At most 0.91 s, in 11 cases; the median was 0.59 s | At most 12.20 s, in 9 |
| 64 machines at 4f09fdb, the 3 other soaks | 10 s | At most 1.40 s, in 3 cases | At most 11.68 s, in 7 |

On the 64 machines, a cut's time counts from the request for it, which took up to 1.5 s to act. The checker
allows for that and for the clocks, so it flagged only the 1.39 s and the 1.40 s. Every interface last ran there at
4f09fdb, but `relay-kmer` and `convey.h` with fatal failures last did at 5a887a6. The library has changed since 4f09fdb,
from ea7d115 on, and those changes have not been checked on real machines.
