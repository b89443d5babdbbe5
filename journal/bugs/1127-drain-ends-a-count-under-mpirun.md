# Bug 1127: a drain of relay-kmer ended the job under mpirun

**Fixed.** An independent check of the interfaces found it, also under `srun --kill-on-bad-exit`. A process that had handed over exited with 1, and only `relay run` made a 0 of that.
It now exits with 0.

The test is `test_one_of_two_may_go_and_its_processes_exit_with_0` in `tests/kmer/hosts_test.py`.
