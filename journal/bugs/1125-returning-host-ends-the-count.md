# Bug 1125: a host that came back with an old disk ended a healthy relay-kmer

**Fixed.** An independent check of the interfaces found it, with an older `@list` and with a missing folder for the output. Any process's error ended the job.

Now a process that has an error while an older one is in the job prints it and drops out. That is as safe as a kill at that moment, and an error of the whole job comes again in the others.
Options are compared with those of the eldest process, and no longer with rank 0's. An error of the whole job may now be printed more than once, and cost a regroup.

The test is `test_a_replacement_with_an_old_or_emptied_disk_only_drops_out` in `tests/kmer/inputs_test.py`.
