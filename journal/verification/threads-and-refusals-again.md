# Threads and the refusals of relay-kmer, again

Of commit cef35c67, on 2 cores of a busy machine. A model that had written none of the code wrote the first 304 jobs with threads from the manual, and the rest
after reading source. It had read the earlier checks and the defaults of `relay-kmer` before it tried those. Nobody else has checked its mends.

## Tried

Each job worked out from its seed what had been sent, and compared a checksum of the contents.

| What | Result |
|---|---|
| 344 jobs of 1 or 3 processes with OpenMP or `std::thread`: no lock, wrong locks, handles that are shared, thread-local, unflushed or in tasks and handlers, watchers, walks and growth | 166 exact, 138 refused, 32 crashed or hung, and 8 as below |
| 22 jobs with Python's threads | 20 exact. Two with `exchange` from several threads were refused |
| `unitigs` of 30 assemblies, as FASTA and as FASTQ | 9 refused, and **21 lost k-mers with code 0** |
| U in FASTA and FASTQ, plain and in 6 packings, in SAM, in CRAM's reference and in pipes, each in 4 modes | Exact. SAM in zstd is refused |
| U in SAM that `samtools` made into BAM and CRAM | **4 k-mers, with code 0** |

In those 8 jobs, threads began after `finish()`, so their updates belonged to a next phase that was never finished. The contents were partial, and `relay run` exited with 1.

Mended: bugs [720](../bugs/720-refused-handle-overruns.md), [721](../bugs/721-read-beside-an-update.md), [722](../bugs/722-assemblies-pass-for-reads.md) and [723](../bugs/723-rna-in-bam.md).
The crashes that remain are an uncaught `MisuseError` from a collective in a second thread, and a thread-local handle that is never flushed and outlives its container.

Not tried: threads on many cores or hosts, threads beside bundles, and real genomes.

## Changed tests

| Change | Verdict |
|---|---|
| `regroup_checker`: lists, `check_departing`, `check_vacated_nodes` | Stricter. The last one's excuse for an unfit spare is narrow. |
| Its excuses for notices, shortages and added spares | The old scenarios have none of these, and are judged as before. |
| Its excuses for evictions | Weaker than the promise: a later eviction excused an earlier refusal or an empty seat. **Mended.** |
| What is still wide there | A notice counts whenever it came. A notice or an eviction turns `check_job_goes_on` off, as a kill always did. After any cut, a refusal is excused if counting the drained nodes would explain it; the manual has no such exception. |
| `slurm_test.py` (read only) | Stricter: the stale invitation has the next job's name again, and Relay must remove it. The test of `--pty` is new. |
| `strangers_test.py` (read only) | As strict. Only a holder of the secret is heard at more ports, and each of those gets a replay. |
| Cases removed from `tests/state` (read only) | As strict. All seven have successors. The unchanged directory and the differing digests were lost for a time, and 9eabefe9 brought them back. |
| Bundles | Weaker. **Mended** with 80 processes on 64 nodes in three hops. One process alone no longer bundles. In two hops the counts were exact too, but took 9.6 bytes an update, over the test's limit for one hop. |
| The benchmark's count | A little weaker, though its replay checks every key. **Mended:** it is compared with a run on one node, which has no bundles. |

## The known issues

By reading, no row of `tests/known_bugs/README.md` is a wrong answer or lost data. The nearest:

- 520 refuses a commit of format 2, which breaks the promise that stored data always opens. The commit stays whole.
- 211's empty list, and the wrong list of an evicted host in `docs/limits.md`, break P4. Both are wrong reports of a failure, and neither gives `done`.

The four mistakes under "The answer is wrong" in `docs/limits.md` do give wrong answers with code 0. The gravest is two threads in a plain conveyor.
