# Bug 1131: one process's lack of descriptors ended all of relay-kmer

**Fixed.** An independent reading suspected it, and a test showed it. Only a lack of memory counted as one process's trouble.
A process that is refused a descriptor or a thread now drops out, as a newcomer does since [bug 1125](1125-returning-host-ends-the-count.md). If all are refused, each says so.

The test is `test_a_refused_descriptor_costs_only_that_process` in `tests/kmer/faults_test.py`. No test refuses a thread.
