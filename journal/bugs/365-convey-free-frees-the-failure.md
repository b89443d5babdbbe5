# Bug 365: `convey_free` freed the failure that the program was holding

**Found by** a tester who attacked the fix of bug 361. It is older than that fix.

**How it showed.** With two open conveyors and a crash, a survivor asked for the failure, freed the conveyors, and then read junk for the lost ranks and the message.

**Cause.** `convey_free` calls `relay_job_failure` itself, and each call replaced what the last had pointed to.

**Fix.** The job keeps each distinct failure until it is freed.

**Test.** `test_after_an_error_of_its_own_a_process_finds_the_job_failed` in `c.convey`'s failure tests now reads the message after the free.

**Cost.** The memory of one list and one message for each failure.

**Attempt to break it.** None is on record.
