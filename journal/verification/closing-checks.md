# Closing checks

A model that had written none of the code checked what [the last check](upgrades-and-unattended-running.md) could not, on commit a91dc145 and four cores of a busy machine.
It used an installation, that commit's build of the Python package, and the manual of 0250d2a2. No run gave a wrong answer, lost a commit or hung.

## Found

One altered bit can fail the start of a job with a key, though the manual said that it only delays. Each of 46 jobs of two hosts had one bit flipped, in another of its first 46 packets with data.
41 finished, and five did not start. In the first two packets, the error blames the secret or the version. In three later ones the rendezvous' connection was dropped, and a launcher was said to have gone.
With 3% of all packets altered, none of four jobs of four hosts started.

## Real reads

`relay-kmer count` on the reads of `gasic-examples` gave the histogram of Jellyfish, at k = 21 or 31, with six processes on three nodes.
Seven runs had `--kill` while reading, counting or writing, and their dumps equal Jellyfish's too. Two lost a process to a SIGKILL from outside. A run takes only 0.14 s, so three later signals missed.

## Encryption

Four or five hosts were network namespaces, behind a switch that kept every packet and could flip a bit and mend TCP's checksum. The jobs committed 100,000 values with a marker, and checked each.

| | Without a key | With one |
|---|---|---|
| Markers in 29 MB of traffic, with a detour, `relay status` and a lost host | 10,132, and 24 names of hosts | None of either |
| In the commit | 335 | None |
| In a scratch file of 21 MB | 373,126 | None |

- **Altered traffic.** Four running jobs had 0.5% to 5% of their packets altered, 7,135 in all, and two of them had a detour. All were exact. At 5% one host was dropped.
- **Altered files.** Of 80 flipped bits in a directory, the 59 in parts failed the job with the file's name. The 14 in a manifest were mended from the other. `relay inspect` named all of those.
  The 7 in a file that holds no part of the commit changed nothing, and were not named. An altered scratch file failed the phase with a clear error, twice.
- **Disagreement.** A host with no key, another key or the only key was refused with that reason, both with `--join` and as a rerun. The job went on.
- **Nonces, by reading.** Each file, and each piece of a scratch file, draws a salt from the kernel and has a key of its own. Each connection makes a new TLS handshake, with no tickets or early data.
  The control messages' keys come from both ends' random numbers, one for each direction. No counter is stored, so neither a restore nor a reconnection can repeat one.
  In the job of the table no salt came twice, and a hello's random number only on the two legs of a detour.
- **Cost,** by `bench/link_rig`, three runs in turn. The worst pair differs by 2.3%.

| Hosts and link | Without a key | With one |
|---|---|---|
| 8 of 2 processes, 100 Mbit/s | 6.52, 6.66, 6.49 s | 6.53, 6.58, 6.64 s |
| 32 of 2, 12 Mbit/s | 7.30, 7.26, 6.98 s | 7.24, 7.08, 6.95 s |

## Starting again, progress and records

- Two of five hosts were cut off, ended, and started again twice, once with empty disks. They were the first two or the last two, with and without `--min-nodes 3`.
  Each time they were refused, and the other three went on committing. After the cut had healed they rejoined, and all four jobs were exact.
- After all hosts were killed, the same command went on from the last commit.
- `relay status` showed the detour, in its text and its JSON.
- Python's seven kinds of records ran at 0.74 to 1.08 of C++'s rate, by the medians of five runs in turn with 10,000 and 4 million keys. Single runs differed by up to 1.8 times.

## The repository's tests

All of these passed, and none was skipped.

| Point | Test | Does it show the point? |
|---|---|---|
| The end with notice goes | `launcher.test_dead_paths`, and a unit test | Yes. In a job of the checker's own with the same cuts, host 2 went if nobody had notice, and otherwise the end that had it. |
| Copies go to other kernels first | `launcher.test_copies_by_machine`, and four unit tests | Yes, with false boot ids. With one id for all, the same loss takes the commit. |
| A full neighbour table is named | `tests/guest/boot.sh BUILD neighbours` | Yes, with a real overflow under QEMU, and a job that starts with a larger table. It runs only in `scripts/test guest`. |
| Bug 1562 | `OnlyLaterHostsAreLeft`, in two files | Yes, by reading: it holds back the later host until both seats are taken. It was not run without the fix. |
| NumPy 2's field names | `python.test_conveyor` | Yes. Under NumPy 2.4.6, the case with `np.str_` fails without the fix. All 18 files of Python's tests pass there. |

## The manual

The tutorial's steps 2 to 6, 8 and 9, and the sections on starting again, encryption, results, progress and Python's records, work as written. Three things made the reader stop:

- Step 9 has `relay-bench --resume`, which is not the `--resume` of step 8. Its drain beside a waiting newcomer is logged as a loss.
- "Starting again" asks for a named `Checkpoints` without showing one, and the tutorial's has no name.
- The page on results names a container only in C++.

## Not covered

Building and installing, pip, Slurm and MPI, bug 211, real hosts or separate kernels for the copies, links of over 100 Mbit/s, `scripts/demo`, 4,096 processes, and any later commit.
