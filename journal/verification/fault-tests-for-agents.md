# How the fault tests changed for the agents

With one agent a node, Relay withdrew some promises and made others stronger. This page records each fault test and
checker rule that changed for that reason, and why the new one is as strict. All others keep their limits, timing,
workloads and seeds. The simulator, the model and the unit tests are not covered here.

"Before" is 8050553, the design without agents. A test marked † was seen to fail against it.

## The clauses

| Name | Before | Now |
|---|---|---|
| Quorum | More than half of the processes, less witnessed exits. After newcomers, of the old members too | More than half of the generation's nodes, or half with the lowest. The death of processes costs no vote. A node that left in good order does not count; one whose agent died does |
| One generation | A cut may leave two, of which one can finish an epoch | There is exactly one next generation |
| One list (P4) | Each side gets one list, but lists may differ by a later loss | While a majority of the nodes runs, all that stay in the job get the same list. Every running survivor is told |
| One outcome (P6) | Each side agrees | All that stay in the job agree |
| Accuracy | No healthy process is named, with a list of exceptions | Only if its node was an end of a connection that was silent or broken for the timeout, or its agent died. It is told `excluded` |
| No hang | Two known hangs | Relay waits without limit only for what it knows to be alive |
| Paused node | A pause holds news back while all witnesses are paused | A wholly paused node may hold back the news of its own exits, and an outcome that it alone could know |

The checkers take the lowest node to be the one with the lowest `Job::node_of()`.

## The checker of relay-chaos

Records now hold each member's node. The planted tests are in `tests/fault/checker_test.cpp`.

| Rule | Clause | Replacement | Why it is as strict | Planted test |
|---|---|---|---|---|
| A minority went on | Quorum | `check_majority` counts nodes. One without a process in the new job may have voted only if none of its processes was running, and its agent was neither dead nor cut off | Before, every killed process left the count, even behind a cut. Now none does | `MostProcessesOnFewNodes…`, `DeadProcessesBehindACut…`, `KilledAgentsCount…` |
| A majority was refused | Quorum | `check_refusal` counts every node whose agent lived and was in reach | Gone are the excuses for exits during any cut and for a majority of newcomers. A killed agent is the one new reason to refuse | `DeadProcessesCostNoVote…`, `NodesThatLeft…`; `MajorityOfNewcomersThatIsRefused` replaces the test of that excuse |
| Two sides went on | One generation | Any two lineups of one generation | Before, only if both finished an epoch | `RivalThatFinishedNoEpoch…` |
| Two lists | One list | Lists must be equal among those whose own list leaves a running majority | The excuse for later losses is gone. Minorities are no longer compared with each other, but each of their lists must still name all that is due and nothing else | `ALaterLossMayBeLeftOut…` replaces `ListsMayDifferByALaterLoss`; `ListsMayDifferOnlyWhile…` |
| `done` beside `failed` | One outcome | The same, unless the one that failed is on a minority side | Only the withdrawn case is dropped. P3 still holds every `done` to account | Unchanged |
| Excuses: newcomers to a rival; those that went on without the observer; a cut that healed while newcomers gathered; those that gave up on a sleeper | Accuracy | Removed | Fewer may be named | The four tests of the first three are now three, with the same records, and demand that the excused are found too |
| A cut excuses a name after a third of the timeout, or at once if it closely follows another | Accuracy | After the timeout less 2 s, but at least a third of it and at most five sixths. Cuts that follow closely count from the first | Never sooner than before. The 2 s are a keepalive at each end of the cut | `CutOfTwoThirds…`, `TwoBriefCuts…` |
| A list must have the first loss | Paused node | The same, but for exits under a stopped agent. All of a killed agent's processes are due | No earlier run stopped an agent | `StoppedAgentHoldsBack…`, `ProcessesOfAKilledAgent…`, `StoppedAgentTakenForALoss` |

The pause limit is not an excuse but a promise (P5), and its rule stays. A stopped agent counts as a pause of its node.

## The scenarios of relay-chaos

| Scenario | Clause | Replacement | Why it is as strict |
|---|---|---|---|
| `partition-by-processes-not-nodes` | Quorum | `partition-by-nodes-not-processes` † | The same job and cut. The other side must go on, and the first must be refused |
| `resets-after-crash` †, `refusals-after-crash` † | Quorum | The first of the two nodes goes on | The same job, faults and timing, with one winner and one refusal |
| `pause-limit-before-connecting` † | Accuracy | The script is unchanged | The sleeper may no longer name the others |
| Every kill of a launcher | Quorum | It is logged as `kill-agent` too | The fault is the same. So are the draws of every random seed. Of `fault.random` †, seeds 5 and 20 failed, on the quorum |

| New | What must happen |
|---|---|
| `nodes-without-processes-vote` † | One process on three nodes outvotes six on two |
| `nodes-that-left-do-not-count` | One node of four goes on, after two left and one agent was killed |
| `partition-in-regroup-after-mass-crash` †, `partition-of-the-last-to-regroup` | No hang when a cut strikes a regroup after many crashes. Neither made the earlier design hang, which its simulator did once in 54,000 runs. The first failed on the quorum |
| `agent-killed-first-of-two` †, `-lower-half` †, `-second-of-two`, `-upper-half` | All are told. The first two are refused, and the others go on |
| `agent-killed-in-regroup`, `-while-stopped` | The leader dies in mid-decision, or with an exit that it never reported |
| `agent-stopped`, `-in-short-epochs`, `-with-processes`, `-everywhere` | No failure in three timeouts |
| `agent-stopped-beside-crash`, `-with-processes-beside-crash`, `-on-most-beside-crash` | The running nodes are told during the pause if they are a quorum, and otherwise only after it. One regroup keeps all survivors |
| `agent-stopped-over-crash`, `-with-processes-over-crash`, `-over-and-beside-crash` | An exit on the paused node is named as a loss, and does not hold back the news of another |
| `agent-stopped-beside-cut`, `-first-beside-cut`, `-behind-cut`, `-past-pause-limit` | The paused node is named only if it is cut off or passes the limit, and is then refused |
| `run --agents` † | Random stops and kills of agents, amid crashes, cuts and regroups. Seeds 3 and 15 of 24 failed, on the quorum |

## The audit

| Test or rule | Clause | Replacement | Why it is as strict |
|---|---|---|---|
| `has_majority`, for `partition*`, `unplugged`, `rejecting_host`, `firewall`, `shatter`, `dead_link` and `heal_at_the_timeout`; `split`, for `kmer_partition` | Quorum | They count hosts | The same faults, with exactly one rightful side. `dead_link` now never lets the name cost the quorum |
| `allowed_minority`, `sleepers_behind_a_cut`, `spares_behind_a_cut` cut off the smallest host | Quorum | The smallest that is no quorum by itself | It differs only with two hosts, where the first would not be a minority |
| `launcher_crash` | Quorum | The second of two hosts must be refused; all other cases go on as before | The list and its time are checked as before. `launcher_crash_with_allowed_minority` has the regroup |
| `settle_split`, for `firewall_and_crashes` and `firewall_against_calls` | Quorum | The side with most hosts must go on, and the other must not | Before, a side had to go on only with over half of all processes alive, and a lone minority could pass |
| `firewall_against_calls`, `mass_crash_beside_a_firewall`, `firewall_as_*` | Accuracy | The side that loses may be told `excluded`, with all of its own ranks | The firewall spares the agents' connections, so the verdict crosses it. The winner may still name only others. In the second, one side now must go on |
| `neighbours_of` found watches by their keepalive, for `firewall_as_all_neighbours_die` † and its larger form | Internals | Every process with a connection to the host | A superset. With tethers that was everyone, which is why it failed |
| `sleepers_and_one_survivor` | Quorum | The survivor must go on | Before, at most one side |
| `check_rivals` | One generation | Any two views of a generation | Before, only on one side, or if both ran |
| `check_one_list`, new | One list | In every run, those that go on together got one list | `storm`, `cascade` and the like compared no lists |
| 32 ports a host | Internals | 33 | The largest host has 32 processes, and now an agent |
| New: `silent_strangers_take_the_ports` † | No hang | A host restarts unseen, and a silent program takes its ports | The earlier design hung |
| New: `most_sleep_past_the_limit` †, `sleepers_and_agent_behind_a_cut` | Quorum | One process goes on when all others pass the pause limit. A host that slept through a cut does not, although the rest have left | |

## The soak

| Rule | Clause | Replacement | Why it is as strict | Story |
|---|---|---|---|---|
| `check_majority` | Quorum | Counts hosts, as relay-chaos does | Exits, power losses and missing records no longer lower the count | `Votes` |
| `has_quorum` | Quorum | Only a cut, or the death of a host or a launcher, costs a vote | Before, every crash excused a refusal, and so did newcomers | `Votes` |
| `check_rivals`, new | One generation | Two lineups of one generation | Before, only if both finished an epoch | `Votes` |
| `check_one_list` | One list | Equal lists, unless most hosts were frozen | The excuse for later losses is gone | `Lists` |
| An earlier crash must be in the list | Paused node | Not if its host was frozen just then | Only the withdrawn case is dropped | `Lists` |
| `NarrowPortRange` has 4 ports for 4 processes | Internals | 5, with the agent's | The range is still full, so newcomers must take the old ports | |

## Real launchers

| Test | Clause | Replacement |
|---|---|---|
| `test_brings_one_connection_from_each_node` counted sockets named for the steward, and a call of the first node to itself | Internals | It counts processes with a local connection. Each other node still has exactly one connection, and the first at most one |
| New, under Slurm, Open MPI and MPICH: a killed agent † | Accuracy | Its processes are `excluded`, the others name just them, and no agent outlives the job |
| New: a stopped agent † | Paused node | No loss in three timeouts |
| New: all processes die on two hosts of three | Quorum | The third goes on |
| New: a process, an agent or every process is killed at a random moment of start-up | No hang | All end, and no agent is left. It found two ways for one to stay: its starter died before it ran, or the roster came as it was leaving |
| New: a cancelled job; `RELAY_AGENT`; a wheel under both MPIs | | No agent is left; the job runs |

The two marked tests failed only because there was no agent to strike.

## The tests of `relay run`

The puppets of `tests/launcher` used to make up rosters and report them. Now only agents make rosters, so a puppet is a
real process of the job, and its regroups are real. Every assertion on exit codes, messages and tickets stays.

| Test or order | Replacement | Why it is as strict |
|---|---|---|
| `regroup`, with a made-up roster | A real one. `regroup()` in the harness checks that all get exactly the expected generation and members | It checked nothing before. In two tests, newcomers that replace nobody first get 1 s to apply |
| `intend 1`, `intend 0` | A call of `regroup()` that has to wait; `leave()` | Those are the calls that sent them |
| `must_apply` and `generation` were read from the roster that an applicant got | They are read from the agent's answer, as an applicant gets no roster | The same values are expected |
| `test_spares_have_unique_ranks…` read the job's size in spares too | Only in members | A spare is no longer told it. Its rank must still be past the job's |
| `test_those_left_out_of_a_regroup…` left a live process out | That one leaves the job, and exits with 3 after the regroup | The same exits, in the same order |
| `test_a_member_of_the_new_generation_that_died…` | It asks to regroup, is stopped, is in the new roster, and is killed | It still never learns of the generation that it is in |
| `test_an_admitted_spare_outlives…` had one member, and grew the job to two | It has two, and the spare takes the place of one that is killed | No real job grows. The spare still outlives every first member by 4 s |
| `test_a_launcher_that_came_back_first…` regroups after two launchers of three were killed | It passes `allow_minority` | The same kills and restarts |

## The hostile tests

| Test | Replacement | Why it is as strict |
|---|---|---|
| The siege had 11 listeners, and 3 warnings from launchers without descriptors | 13 and 5, with the agents' ports | Every attack strikes those too. Each listener must still admit exactly one of all the callees |
| `Relaying`: survivors' control calls to a dead rank's port were passed on to a living rank | `DeadRank`: their calls for links are, at least 24 times. `DeadAgent`: the agents' calls to a dead agent's port are, to both living agents, the rendezvous and a process | Nobody calls a dead rank any more except for a link. As before, the stranger must overhear nothing, the list must be exact, and the survivors must finish |
| The stranger forged frames of an earlier protocol, if a relayed call got through | It always sends a message of the present one, sealed with keys made of what it saw | The old forgery could not have been understood |
| New in `DeadAgent`: a stranger who is silent, one who begins the handshake, one who hangs up | The host is named after the timeout, and not as an exit | The first two were a known hang |
| New: `Forging` | After a genuine handshake at an agent's port and local socket, 17 forgeries each are ignored. The same message with the right key has its effect | |
| New: `SideProcess` | The siege strikes the agent that a process starts, before and after the job forms | |
| New: a replacement, when the launcher has too few descriptors for it | The job goes on without it | |

## What stays

Nothing in `tests/cluster`, `state`, `kmer`, `python`, `c`, `insight` or `docs` asserts a withdrawn clause. Their
faults strike processes under one launcher, whose agent has every vote.

Some allowances stay in the checkers, because they are not exceptions to accuracy: clock skew, the missing record of a
destroyed host, a leaver in an epoch that it did not finish, a second loss that waits for the next list, and either end of a
cut that lasted for the timeout and then healed.

## An independent check

A model that wrote none of these changes held each against both editions of the promises. Every test that was replaced
asserted a withdrawn clause or an internal of the earlier design, and no other test's limits, timing, workload or seed
changed. With the six rules below tightened, each replacement is as strict as the new wording.

| Rule | It let pass | Now | Planted test |
|---|---|---|---|
| relay-chaos: an exit under a stopped agent | A list without it, long after the agent woke | It is due if the agent woke before any other alarm | `AgentThatWokeBefore…` |
| The soak: an exit on a frozen host | The same | It is due in the list of any loss after the thaw | `Lists` |
| relay-chaos: `done` beside `failed` | Two outcomes across a cut, although both went on together | No excuse for those that go on | `CutDoesNotExcuseTwoOutcomes…` |
| The audit: `settle_split` | A side that was a quorum only of an earlier generation | It must be one of the last that spans the split | |
| The audit: sleepers past the pause limit | Any list of theirs | They may name only each other | |
| `test_a_loss_when_there_are_none`, in `tests/hostile` | A list with the live process that had no descriptors | Only the one that was killed | |

A separate model, which had written neither version, read these six, and found that each follows from the clauses and refuses all that it refused before.

Another read the ported tests of `relay run`, the hostile tests, those of real launchers, and three unit tests. Each old one
was bound to an internal of the earlier design. These replacements were weaker, and are mended:

| Test | It let pass | Now |
|---|---|---|
| `regroup()` in `tests/launcher` asked up to five times | A replacement that a regroup passed over, and any generation | It asks once, and the generations are those of the old tests |
| `Blame.SeesASplitThatOnlyOneSideHasReported` | Any blame for a split that both sides report, as they did in the old test | `SeesASplitThatBothSidesHaveReported` is beside it. Every node judges the even split |
| `Membership.TheEndOfADeadLink…` had lost its case without doubt | A ballot in that case, and an end that never tells its processes | Both are asserted. Its fixture's cause was itself a reason to wait, and no longer is |
| `PauseMonitor`'s silent agent was given a kernel that answers | A cut taken for a pause | `ThePauseLimitLeavesACutToTheTimeout` |
| The simulator: an exit under a paused agent | A list without it, although the agent woke before any alarm | It is due |
