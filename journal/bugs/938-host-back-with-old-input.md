# Bug 938: a host that came back with an old or empty input changed the answer

**Fixed.** An independent check of the connectors found it. The only host that had a file was killed, and rejoined with an empty or older one. That was counted, with exit code 0.
If another host had a good copy, the stale one ended the job.

Each process pinned only the files that it could see, and each attempt believed whoever had a file then. Now every process keeps what the job first saw (`FirstContent`): each input's size and ends as soon as
those are known, and then its digest. Newcomers are told before they look at their disks. A copy that differs counts as absent, and if no good one is left, the run fails.

So a shared file that changes between two attempts is now an error, as promised, where the new content used to be counted. Two tests that expected that count now expect the error.
If no process that saw the input lives to tell a newcomer, the run [fails](1132-newcomer-answers-alone.md).

The test is `test_a_process_that_comes_back_to_another_file_does_not_count_that` in `tests/kmer/faults_test.py`.
