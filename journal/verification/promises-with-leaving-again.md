# The promises, after the last fixes

A language model that wrote none of the code made this check, from the brief, the contract and the manual, on installed builds of 2a86f00c and f13aba7e.
**It found no wrong answer, no hang, and no commit that was lost against a promise.**

## What was checked

- P1 to P6: items come once, in order and before `done`. Survivors get one outcome and one list, on time. Pauses, resets and short cuts only delay.
- P11: a confirmed commit is never undone, a restore gives all of one, and half a phase has whole slices. A directory opens in a job of another size, and in `Results`.
- The rules for quorums, naming, drains, evictions, newcomers and starting again.

Each host was a network namespace, and all shared four cores of a busy machine. Clients recorded what they sent and were told while faults overlapped, and a judge read the records.
Seeds were fresh, and about three jobs in seven had a key.

The judge first missed one of its 39 planted errors, since it took a process that crashed after its hand-over for drained. The mend only removes that excuse.
With it, all 39 are noticed and five clean runs pass, and it changes nothing for the 87 jobs that had begun before. Each new client's check noticed a planted error too.

| Work | Jobs at 2a86f00c | At f13aba7e |
|---|---|---|
| Conveyors, collectives and commits, at timeouts of 6 s and 30 s, and as a job ends | 111 | 42 |
| Eight containers and later stages against a serial model, also with hosts that start again | 25 | |
| New: counts of eight shapes of keys, between hosts that use AVX-512, AVX2 or neither, beside forwarded strings, against a serial model | 20 | |
| New: those counts in long resumable phases, most on capped links, with faults just after snapshots. 46 snapshots were replayed | 28 | 4 |
| New: Python's records, keys of bytes, gathers and later stages through drains, against a serial model | 17 | 8 |
| Faults in those jobs | 2,031 | 559 |

Three of them were told that their state was gone, each after losing more nodes than it had copies. Also at 2a86f00c:

- The example assembler gave the contigs of one calm process in all of 178 jobs. 119 had drawn faults and `--resume=any`, and 59 had notices in the last stages.
- One job of 32 hosts with parity and a key kept its state through the loss of four drawn hosts' processes, twice, and of six neighbours'.

## Findings

- **A very late notice can still end a launcher with 143.** In 2 of those 59 jobs it said that it had notice, and gave no reason for the code. The manual promises an exit as without the signal. The contigs were right.
- The example assembler does not catch `StartupError`. So a replacement that is not admitted dies of SIGABRT.

## Tests that their authors had changed

- **`Lifetime.ConnectionsOutliveAFailedGenerationAndNothingOnThemDoes` became weaker in b7506bdf.** It counts the kept connections before they carry an item, so one that broke at its first frame and was dialled again would pass.
  A copy that also counts afterwards passed 30 runs of 30, half of them with a key. In that copy a third of the survivors had no stale item accepted, which the test does not look at. Its loop through an interim is right.
- `stripe_test.cpp` is as strict as before. It takes the fewest rows of any stripe in place of 3, and keeps its bound and seed. No test in it pins the manual's five rows.
- `commit_pace_test.cpp` follows the new rules, and its tests still show what their names say. Two inputs were moved to stay on the same side of a new threshold: a cheap commit from 300 to 150 ms, and a short phase from 40 to 30 slices.
  These two files were read, and not run.

## Not tried

Real machines, more than 32 hosts, Slurm, MPI, UCX, C, threads, `relay-kmer`, old formats, damaged disks, pause limits, the short timeout and `--drain-slow`. P7 to P10 had no check of their own, so neither memory bounds nor secrecy were measured.
The rare duel of leaders that f13aba7e ends was not reproduced. Later commits were not run.
