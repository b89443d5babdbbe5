# Bug 1124: relay-kmer ignored the standard input of other ranks

**Fixed.** An independent check of the interfaces found two forms. Reads that a wrapper piped to ranks other than 0 were dropped, with exit code 0.
And `producer | srun -n 3 relay-kmer count -` hung, since srun gives every task the stream and stops when one does not read.

At first, the others took what came to them while rank 0 copied. It had to be the start of rank 0's copy.
Closing the descriptor would have mended only the hang.

A check of that fix found that a slow producer's reads were still dropped. Under `relay run`, srun and Open MPI, the others now wait for their input's end.

The next check found that this hung under an srun whose own input stayed open, and missed `--mpi=pmi2`. Under srun, a process now waits only for a stream that is not its task's, and any wait is reported after 15 s.

That left MPICH, which gives the other ranks a pipe that never ends, and a task of srun that replaces its own input. The question is now who feeds the stream, under any launcher.
A process waits if its input is a named pipe, differs from that of a parent with the same rank, or is written by a process of its rank or as any process's standard output.
Under srun it also waits if rank 0 was given `/dev/null`, as by `--input=1`.

A check of that fix found a hang under MPICH if a wrapper handed on the launcher's own pipe through another descriptor. A pipe that the launcher is seen to write is now never awaited.
`mpiexec sh -c 'zcat | relay-kmer count -'` never ended before either, but now writes no result.

Reading that code showed one more form. A process with its own process ids can't reach rank 0's copy, and compared nothing, so even early reads were dropped. It is now sent the copy's length and checksum.

**That left** late reads from a writer that `/proc` does not show, under launchers other than `relay run` and Open MPI. Until the reads come, rank 1 sees a silent pipe and no other process in both of these:

    mpiexec -n 2 unshare -pf --mount-proc relay-kmer count - <reads                 # a wait would never end
    mpiexec -n 2 sh -c 'slow | unshare -pf --mount-proc relay-kmer count -'         # it must wait

**Fix.** Six rounds of guessing who feeds a pipe could not tell those two apart, so both are now refused. With `-` as an input, every rank but 0 must have `/dev/null`.
That is one `fstat`, and replaces about 330 lines that read, summed and traced the other ranks' streams. An empty pipe is refused too, since nothing says that it will stay empty.

**Cost.** `srun` needs `--input=0`, and MPICH a named pipe or a wrapper. A rank that dies before its first look at the inputs is not checked.

The tests are in `Pipes` of `tests/kmer/inputs_test.py`, and on the real launchers in `site.mpi` and `site.slurm`.
