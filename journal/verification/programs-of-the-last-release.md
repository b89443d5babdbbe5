# The programs of the last release still work

The manual and the examples of 40e7e104 were built and run, unchanged, against an installation of 86364165, on four cores with GCC.
None failed, so none needed a step of the changelog's Upgrading.

| What | How | Result |
|---|---|---|
| The 14 pages that have samples: the README, `c-interface`, `installing`, `kmer`, `launchers`, `migrating`, `observing`, `python`, `reference`, `state`, `troubleshooting`, `tuning`, `tutorial` and `updates` | That release's `tests/docs/samples_test.py PAGE`, with `RELAY_BUILD` set to the new build. It compares the output that a page shows. | All pass, and none is skipped. |
| The eight examples in C and C++ that need only Relay | Built with pkg-config, and run by `relay run -n 4 --emulate-nodes 2`. | All exit with 0. |
| `mpi_join.c` and `mpi_teams.cpp` | Open MPI, with four ranks. | Both exit with 0. |
| `histogram.py` | The page on Python runs it. | It passes. |
| `relay.sbatch` | Not run here. It is the same file as today's. | |

Commands that the manual only shows, outside its samples, were not run.
