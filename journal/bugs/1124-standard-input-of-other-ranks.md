# Bug 1124: relay-kmer ignored the standard input of other ranks

**Fixed, but for one case.** An independent check of the interfaces found two forms. Reads that a wrapper piped to ranks other than 0 were dropped, with exit code 0.
And `producer | srun -n 3 relay-kmer count -` hung, since srun gives every task the stream and stops when one does not read.

While rank 0 copies, the others now take what comes to them. It must be the start of rank 0's copy, which is checked then and before the outputs are published.
Closing the descriptor would have mended only the hang.

A check of that fix found that a slow producer's reads were still dropped. Under `relay run`, srun and Open MPI, the others now wait for their input's end.

**Still open** under other launchers. MPICH's gives the other ranks a pipe that never ends, as a trial showed, so a wait would hang every run there.
`known_bugs.1124-late_input_of_another_rank` shows it.

**Cost.** Under srun, each process sums the stream and the copy. `--input=0` avoids that.

The tests are in `Pipes` of `tests/kmer/inputs_test.py`.
