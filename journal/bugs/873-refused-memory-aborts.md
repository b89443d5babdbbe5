# Bug 873: one refusal of memory aborted the job, in a thread handle or a collective

**Found by** an independent check of the core.

**How it showed.** A rank reached its limit while two threads grew its hash map, or as it received a broadcast. All got `aborted`, and the commits in memory were gone. With plain updates only that rank is lost.

**Cause.** Six places turned an exception into a failure, and only two knew `std::bad_alloc`. A combiner, and the setting aside of updates, were the other two that did not.

**Fix.** All six call `abort_for_exception`.

**Tests.** The scenarios `RefusedMemory`.
