# The last changes before the release, checked by somebody who wrote none of them

This covers 5192013e to e2e963c9: the changes to `include/`, `src/state`, `src/updates` and `python/native`, and every change to a test.
It found no wrong answer and no lost commit. All ran on three cores of one machine.

## What ran at a91dc145

One random program keeps keyed lists, numbered lists, strings, counts and structs, and compares them with a model after most commits and restores.
Its elements have 3, 8, 13, 64 or 100 bytes. It erases, clears, rewrites, gathers, keeps views and runs resumable phases. Half of the jobs had AVX-512 or all vector paths turned off.

| Jobs | Shape | Faults |
|---|---|---|
| 41 | Lists of tens of MB, on 4 to 6 hosts | Kills, lost hosts, SIGTERM |
| 10 | A list of 170 to 280 MB | The same |
| 7 | Tens of MB | The largest process is refused memory |
| 39 | Small parts on 30 to 34 emulated nodes, with thresholds on both sides of parity | Two nodes at once, up to three times |
| 21 | The same on 30 to 33 unequal hosts | Up to eight leave together, or two are lost |
| 13 | Some ranks are twelve times slower | Kills, lost hosts, SIGTERM |
| 11 | Millions of counts, with the keys 0, all ones and the escape word, and odd amounts | The same |

- Each directory was read by `Results` in C++ and Python and by `relay inspect`, and resumed by a job of another size.
  About 50 were also read and resumed by 5192013e, and what that wrote was resumed by the new build.
- Python: 1,143 random record layouts agree with a serial model bit for bit, except in which NaN a sum gives. They had NaN, both zeros, infinities, denormals and dirty padding, with AVX2 and without.
  Four jobs kept long lists through two kills each.
- An earlier tester's 20 cases of old directories and 9 random programs pass.

Six jobs first failed by a mistake of this check, which compared a view in processes that don't own its key. They pass with that corrected.

## What ran at e2e963c9

Twelve more jobs of the first and fourth shape, and 23 of the earlier tester's random programs. Also 23 jobs of 30 commits each, after small changes, erasures and growth of two maps, where the directory was compared with the parts after each commit. All pass.

## Found

| Finding | State |
|---|---|
| A view that was merely alive had a long list copied whenever it grew. A round with a list of 32 MB took 6,100 µs, and 2.4 at 5192013e. | Mended in e2e963c9. It takes 19 µs. |
| With `--restart`, a host whose only process is refused memory gets no replacement: "this node has left the job". After SIGKILL it does. The job goes on without that host. | Open, and the same at 5192013e. |
| One process that was refused memory ended by `std::terminate`. The job went on with the right answer. | Seen once, and not traced. |

## The changed tests

| Change | Verdict |
|---|---|
| The quorum checker counts a vote that a third could carry | Looser, and right. Seed 659482382349 failed at 5192013e too, and its trace shows three votes of six with the lowest. With a product that lets a minority decide, the old and the new checker both report 102 minorities in 3,600 runs. |
| The wiretap sees a request for removal in a digest | Looser only in that it sees a real request in one more kind of message. |
| A process that hands over may fail an epoch as `regrouping` | Only the new kind of fault sets that. Older scenarios are judged as before. |
| 19 known seeds are gone | 18 had stopped failing by 5192013e, and one is mended. Each of their bugs still has a case. |
| The script of bug 1780 is gone | It passes at e2e963c9, in 2 runs of 2. The story that replaces it has another shape. |
| The rows of bugs 211 and 1521 each name one more cause | They admit more, but no checker has learnt an excuse for it. |
| The Spin model, the list table's random programs, the rendezvous's fixture, the gated program | As strict as before, with additions. |
| The jobs of `long_list` run without sanitizers | They are new. Only unit tests cover that code under a sanitizer. |

All other changes only add.

## Not covered

Sanitizers, real networks, UCX, encrypted directories with long lists, thread handles, and more than two nodes lost at once.
The Python module was not run again after a91dc145, although its loop for 16-byte updates changed. Nothing shows how often slices were really dealt again, or which pieces got parity.
The product's changes to membership, links and start-up were not reviewed.

## Two tests that failed once in the last whole run

A model that had written neither change reproduced both causes, and found the new tests as strict.

- `kmer.recovery.Outside` took a process that was checking the outputs' names for the writer, and killed it before the job had formed. The job rightly did not start. That showed in 1 of about 1,000 runs, and in 3 of 3 with the process held there. It now waits for a file inside the folder.
- `site.mpi` started a second `mpiexec` while dying processes of the first still held its port, for up to 54 ms, with or without Relay. It now waits until the port is free.
