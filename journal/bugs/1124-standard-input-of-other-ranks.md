# Bug 1124: relay-kmer ignored the standard input of other ranks

**Fixed, but for one case.** An independent check of the interfaces found two forms. Reads that a wrapper piped to ranks other than 0 were dropped, with exit code 0.
And `producer | srun -n 3 relay-kmer count -` hung, since srun gives every task the stream and stops when one does not read.

While rank 0 copies, the others now take what comes to them. It must be the start of rank 0's copy, which is checked then and before the outputs are published.
Closing the descriptor would have mended only the hang.

A check of that fix found that a slow producer's reads were still dropped. Under `relay run`, srun and Open MPI, the others now wait for their input's end.

The next check found that this hung under an srun whose own input stayed open, and missed `--mpi=pmi2`. Under srun, a process now waits only for a stream that is not its task's, and any wait is reported after 15 s.

That left MPICH, which gives the other ranks a pipe that never ends, and a task of srun that replaces its own input. The question is now who feeds the stream, under any launcher.
A process waits if its input is a named pipe, differs from that of a parent with the same rank, or is written by a process of its rank or as any process's standard output.
Under srun it also waits if rank 0 was given `/dev/null`, as by `--input=1`.

A check of that fix found a hang under MPICH if a wrapper handed on the launcher's own pipe through another descriptor. A pipe that the launcher is seen to write is now never awaited.
`mpiexec sh -c 'zcat | relay-kmer count -'` never ended before either, but now writes no result.

Reading that code showed one more form. A process with its own process ids can't reach rank 0's copy, and compared nothing, so even early reads were dropped. It is now sent the copy's length and checksum.

**Still open** for late reads from a writer that `/proc` does not show, under launchers other than `relay run` and Open MPI. Until the reads come, rank 1 sees a silent pipe and no other process in both of these:

    mpiexec -n 2 unshare -pf --mount-proc relay-kmer count - <reads                 # a wait would never end
    mpiexec -n 2 sh -c 'slow | unshare -pf --mount-proc relay-kmer count -'         # it must wait

`known_bugs.1124-late_input_of_another_rank` shows it.

**Cost.** Under srun, each process sums the stream and the copy. `--input=0` avoids that. A process whose input has not ended looks through `/proc`.
A wrapper that gives another rank a pipe of its own and never closes it now holds up the count under every launcher. After 15 s the process says so.

The tests are in `Pipes` of `tests/kmer/inputs_test.py`, and on the real launchers in `site.mpi` and `site.slurm`.
