# Upgrades and unattended running

A model that had written none of the code checked an installation of commit 5192013e, from the manual, on three cores of one busy machine.
The Python package was that commit's build, and was not installed by pip. No program that keeps to the manual got a wrong answer, lost a commit or hung.

## Stored data

The tests' archives are tiny, and mostly from three processes on one node. So 149963b, bba8e21, 98c243c5, 08f545a7 and 5192013e each wrote new directories.

| What was written | What opened it | Result |
|---|---|---|
| 81 directories of all five formats, with six or nine containers of up to 400,000 keys, on 4 to 7 nodes. 37 had half a phase. Others were left after losses, or by a kill in a commit. | `relay inspect`; Python's `Results`, for whole phases; a C++ job of 1 to 9 processes, mostly through another kill | All equal a serial model. Half a phase was refused by `Results`. |
| 9 directories of 08f545a7's Python, with minima, lists and keys of 128 bits. 5 had half a phase. | `relay inspect`, `Results` and a Python job | The jobs were right. |
| 15 checkpoints of `relay-kmer unitigs` on real reads, three for each format | `relay inspect`; a job through a kill; one with `--clean` | The old unitigs, and those of a fresh run |
| Two unnamed `Checkpoints` of 40e7e104, with `checkpoints-2` | `relay inspect`, `Results`, and a job with `subfolder` | Right |

## Programs of 08f545a7

Its eleven example programs print the same with both releases, but for times. The samples of 13 of its 14 pages pass unchanged. The program around those of `state.md` makes several unnamed `Checkpoints`, and is told to name them.
The errors for a missing `--resume`, an address as the directory, no launcher, `progress()`, values and `Checkpoints` without names, a name used twice, a commit in a body and a write before `run_resumable` each say what to write.

## Cases of earlier reviews

- All six wrong answers are right or refused. Three of the five cases of start-up pass, and two could not run.
- The pipeline's programs agree with their serial runs or with each other, or are refused with a reason. A phase with a kill every 6 s ends. Keys that are `std::string`, and Python's sets, mailboxes and own operations, still don't exist.
  A filter in the program's own memory still loses a quarter of its keys in a kill, with exit code 0. The manual says that such memory is not kept.
- Of the 78 mended bugs, none shows. 56 cases pass unchanged, and 20 after the changelog's steps or, in one, with a lower limit on memory.
  The other two have lost their premise on purpose: a third host now bridges the dead paths of one, and a drain no longer replays the other's slices. The first job finishes, and the second's control passes.

## Random programs

112 jobs, 47 of them in Python, were compared with a serial model after every phase. They had maps, arrays, lists, sets, texts, records, keys of bytes, handlers at the owner, erasures, a later stage,
and plain and resumable phases. Some ranks were slow. They met kills, pauses, notices, drains and the loss of hosts, and restored over 260 times. About half had a key, and half a directory, which Python then read.
23 had 64 to 72 nodes. In 24, each host repeated its command while some, most or all hosts were ended. All were exact, and no phase went back.

The check was corrected twice. It had wanted exit code 0 of a launcher that has lost all its processes, which is the fourth finding. And it had wanted zeros in the arrays of a format 1 commit without a phase, which stores nothing.

Also exact:

- 14 unusual routes of a resumable phase through a kill, such as scratch containers, combiners, threads and disjoint sets.
- Two Slurm jobs with a key, each through a kill and two requeues: C++ under `relay run`, and Python under `srun` alone.
- 150 reads and 8 backups beside an encrypted job that lost five processes. Other reads were refused, mostly for half a phase or a newer commit.
- The assembler on real reads, through kills and reruns, and `relay-kmer` through three kills against Jellyfish.

No variant of FASTA, FASTQ, SAM or a list of files was misread by `relay-kmer` or the assembler. Each refusal named its cause. A file of no bytes counts as no reads.

## Found

1. A job that restores half a phase, and then ends a plain phase with `finish()`, counts that half again: 330 for 240, with exit code 0. A commit there is refused. It takes a program that was edited between the jobs, and 08f545a7 does the same.
2. `relay inspect` verifies a commit in which an empty encrypted piece was altered. No data is at stake.
3. Beside a running job, it called a manifest missing in 3 of 61 runs, where it should have named the newer commit.
4. A launcher that has lost all its processes exits with 137 although the job makes up for them, as at 08f545a7. The manual's table says 0.
5. A program that gains the name that `--resume=any` demands starts afresh beside its unnamed commit, without a word. The changelog's step omits `subfolder`.

## The promises

| | Seen to hold | Not seen |
|---|---|---|
| Only the right commit is restored | Yes | |
| No change is dropped or doubled by a loss | Yes, but for finding 1 | |
| Python copies batches, and refuses other sequences | Yes | |
| No guesses about the surroundings | Yes | |
| No lost commits | Evictions, other builds, addresses and a lack of memory | Dead ends with notice, bug 211, copies over several kernels |
| Jobs start | Late names, several addresses, `memory.high` | The neighbour table, NumPy 2, bug 1562 |
| The same command starts again | Yes, under Slurm too | A minority behind a real cut |
| Encryption | Traffic, commits, wrong keys, altered files | Detours, scratch files, altered traffic, nonces, its cost |
| Results come out | Yes | |
| Progress | In `relay status`, its JSON and a terminal | Detours |
| Python's records | Their answers, through kills | Their rate |

Also not covered: Python's own directories of formats 1 to 3 beyond the tests' archives, C++'s `Results` on old formats, `scripts/demo`, 4,096 processes, real hosts, NFS, and any later commit.
