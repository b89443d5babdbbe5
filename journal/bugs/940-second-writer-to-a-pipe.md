# Bug 940: a named pipe's second writer went uncounted

**Fixed.** An independent check of the connectors found it. A pipe ends when its first writer closes it, but rank 0 kept it open. So a second writer succeeded, and its reads were dropped with exit code 0.

Nobody can know whether another writer will come, and closing the pipe would hang it. So the run now fails if a pipe holds bytes when the outputs are about to be published.

The test is `test_what_a_second_writer_puts_into_a_pipe_is_not_dropped_in_silence` in `tests/kmer/faults_test.py`.
