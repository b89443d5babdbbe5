# What is open after leaving, the pipeline and unattended running?

[Entry 2303](2303-what-the-release-leaves-open.md) supersedes this one.

[The open bugs](../tests/known_bugs/README.md) have a row and a case each. The entries that are named here end with what to try next.

## Wrong answers and lost commits

| What | Why it stays |
|---|---|
| A newcomer differs in a library of the system's, or in a module that no survivor has loaded from that path (1303) | [The rest is now compared.](1950-files-that-are-loaded-late.md) |
| A slice writes to the program's own memory, and is not made again after a loss | Relay can't see it. The README and the changelog say so. |
| Bug 211's other causes have a majority refused | [They have no rule in common.](1902-what-stays-open-in-membership.md) In 86,000 fresh seeds, one job of two hosts ended that could have gone on. |
| A host that calls `leave()` while it bridges another leaver's dead path can cost the heir its quorum | [Only hosts with notice wait their turn.](bugs/2043-a-leaver-bridges-for-a-leaver.md) |

## Floors that are missed

| | Now | Floor | Entry |
|---|---|---|---|
| An empty epoch on 500 machines; on 256 | 203 ms; 46 | 50 | [1951](1951-faults-at-the-peak-on-real-machines.md) |
| The first restore there | 3.7 to 5.6 s | 2.5 | 1951 |
| A resumable phase over a plain one there | 1.2 to 1.4 | 1.2 | 1951 |
| A kill, on 500 machines; on 256; among 32 namespaces | 1.5; 1.6; 1.25 to 1.44 | 1.35 | 1951, [2023](2023-the-pace-of-stops.md) |
| A link at a tenth, with `--drain-slow` | 2.6 | 2.5 | [2040](2040-leaving-at-a-commit.md) |
| Counts with a core for each process; a struct; appends | 1.28; 1.33; 2.2 to 2.6 | 1.3; 1.4; 2.5 | [2061](2061-the-floors-of-the-tables.md) |
| Runs of k-mers, kept and resumable, over a table by hand | 2.3 | 1.4 | 2061 |
| The pipeline through five kills, where a calm one is 4.7 times as fast | 2.5 | 4 | [2081](2081-the-pipeline-files-runs.md) |
| Records of doubles from Python, over C++ | 0.69 | 0.7 | [2082](2082-records-in-python.md) |

Not tried again: an item's 24 ns, the rig's 83 to 88%, the uncapped link, a map's commit after a change of 1%, the job of many small phases, and many silent connections. [Entry 1942](1942-what-the-faster-phase-leaves.md) has those.

## What to do first

1. The agents' probes, which probably make the empty epoch slow on 500 machines, and stopped the emulation of 1,000.
2. Dealing slices again when under 1% are left. It seems to have cost 4 to 6 s on 500 machines.
3. One very long list, whose owner takes three to six times its size.
4. Time the last rule for stops on real machines, and the full 80 million again.

## Built in part

- A pair of processes [hands its connections on](2000-connections-are-kept.md), but has one for each conveyor that exists.
- A restore commits everything again, and so do survivors whose containers had not changed. An interrupted commit keeps nothing. Rank 0 still hears 70 bytes from each process at a stop.
- A leaver's older pieces move while the job stands still. `leave()` and a slow host take two regroups. Joining is as it was.
- `relay-kmer` shares the inner code of the two libraries, and does not call `ReadSlices` or `Paths`.
- Strings in updates have no Python form, and can't be keys.

## What got slower or weaker

- A host with notice stays for up to 15 s and a commit. If the job ends meanwhile, its launcher still exited with 143 in 2 of 59 runs, although the results were right. That race is not traced, and has no case.
- An array of a later stage forbids snapshots until a commit has it.
- A phase that is under 13 stops long saves nothing in its first five minutes.
- At 256 nodes any five may be lost, where three could. But [twenty at random](2022-wider-groups.md) now lose a part in 90% of the draws, from 33%.
- Lists of one element that are read as vectors still take 1.3 to 1.45 times as long as at 08f545a7. Without AVX2, sorting a run takes 9 ns a key for 3.
- The Python module takes nearly twice the processor time to compile.

## The house

The manual has grown to 41,000 words, where its limit is 36,000, and its riddles have not been rewritten. The journal's index marks few entries as superseded.
Encryption has not met Slurm, NFS or a lost `done`. Most seeds in `tests/known_bugs` no longer show their bugs.
