# Bug 2556: one process's lack of memory in an elastic `convey_t` aborted the job

**Found by** a model that tested the clients.

**How it showed.** All four got `aborted`, with `convey_opt_SURVIVE`.

**Cause.** `convey.h` is built on `relay.h`, which could only abort.

**Fix.** `relay_job_abort_for_memory` is C's `Job::abort_for_memory`, and the conveyor calls it.

**Test.** `c.convey.memory`.
