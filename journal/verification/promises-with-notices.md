# The promise check with notices, evictions and parity together

The clients, drivers and judges of [the check of parity](promises-with-parity.md) ran for six minutes with fresh seeds, on a busy machine, on the commit that first had all three.
That was 79 jobs of conveyors with 848 faults, 110 jobs with a State, 72 with resumable phases and parity (10 drains, 19 notices by signal, 22 evictions), and 26 of `relay-kmer`.
No answer was wrong, and nothing hung. The judges reported four jobs, which a model read.

| Jobs | Report | Reading |
|---|---|---|
| 2 | A launcher exited with 0 after SIGTERM, and a regroup had no loss for a cause | The host handed over, as is now documented. That judge does not know of notices yet. |
| 1 | Two drained hosts exited with 1: "nobody could take over" | A notice met the regroup that admits newcomers. They had handed over. a0d953d3 mends it. |
| 1 | "The committed state is gone" | The job had shrunk to one host. That was killed 0.45 s after newcomers were admitted, before their restore had ended. |
