# A check of what relay-kmer refuses

Of commit 238e1096, on 4 cores of a busy machine. A model that had not seen the source made the trials, from the manual, and then
read the source and made the mends. The trials by hand took a few minutes. Nobody else has checked the mends.

## Tried

| What | Result |
|---|---|
| DNA, RNA in both cases, a mix, and FASTQ with U as qualities, with and without `--updates`: 10 runs | All equal to Jellyfish's dump of the DNA |
| One file twice, in 7 ways | 3 refused, 4 counted double |
| `unitigs` of 3 assemblies; both commands on short reads, protein, Ns and an empty file | 1 assembly refused, 2 lost their unique k-mers; the rest gave empty files |
| 4 checkpoints of bba8e21 | DNA opened and an assembly was refused; RNA and a mix gave the old, wrong graph |
| 41 names for a dump, and 11 for the plot | Gzip, or refused. Names without a known format, such as `.bin`, `.db`, `.tab` and `.fas`, get plain text |
| Standard output that is full, closed, cut by `head`, an input or another output; under `relay run` and `mpirun` | Right, or an error |
| 22 rewritten files, with other line ends, spaces and the like | No misread. Spaces in a sequence are refused, with the record's number |
| 36 drills and 54 kills at random times, into `-`, `.gz` and gzipped parts | 89 right with code 0, and 1 right with code 137 |
| After the mends: 36 drills and 223 kills, at earlier times | 233 right with code 0, 1 right with 137, and 25 without output, with 137 |

## Found and mended

Each ended with code 0, and now has a test in `tests/kmer/meaning_test.py` that failed before. [The reasons](../99-what-relay-kmer-refuses.md).

1. `reads.fq` with `reads.fq.gz`, or two runs of `gzip` on one file, doubled every count.
2. A checkpoint that bba8e21 made from RNA restored a graph without the k-mers with U.
3. An assembly with 60% repeats lost its unique sequence to the default `--min-count`.
4. Reads shorter than the default k gave empty outputs.

## Left

Files that only share reads, such as a lane and the merged file, are both counted. A repetitive assembly whose records average
30,000 bases or less passes the default `--min-count`, and so did both haplotypes of 20,000 bases in one file.

Not tried: several hosts, Bandage itself, and real plant genomes or long reads.

## The tests since bba8e21

None is weaker, and no limit, seed or workload was loosened. The old tests of `--clean` run with `--clean-ratio 1`, and the new default has its own.

## The move of fresh seeds out of CI (4d3be994)

CI has as many fixed seeds as it had fresh ones: 3,000 and 1,000 of `relay-sim`, 500 of `relay-state-sim`, the audit's smoke run and each
fuzzer. Of the 1,773 tests of a release build, the campaign takes 4 with fresh seeds and 93 cases of open bugs, and CI all others.
None is in neither, and none of the 97 ran under a sanitizer. CI no longer notices that a known bug's case has stopped building.
A fuzzer's run is still bounded by time and starts from the corpus in the build folder, so its seed does not fix its inputs.
