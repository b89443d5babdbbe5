# Bug 1124: relay-kmer ignored the standard input of other ranks

**Fixed.** An independent check of the interfaces found two forms. Reads that a wrapper piped to ranks other than 0 were dropped, with exit code 0.
And `producer | srun -n 3 relay-kmer count -` hung, since srun gives every task the stream and stops when one does not read.

While rank 0 copies, the others now take what comes to them. It must be the start of rank 0's copy, which is checked then and before the outputs are published.
Closing the descriptor would have mended only the hang. Waiting for its end would hang under a launcher that leaves it open, so bytes that come only after the count still go unnoticed.

**Cost.** Under srun, each process sums the stream and the copy. `--input=0` avoids that.

The tests are in `Pipes` of `tests/kmer/inputs_test.py`.
