# Bug 2615: `relay-kmer` refuses a read-only checkpoint of 08f545a7

**Found by** a model that tested Relay as an operator.

**How it shows.** `relay-kmer unitigs` refuses a checkpoint of 08f545a7 that is read-only.
It exits with "is read-only, so it can't record that its commit is now graph's". 08f545a7 restores it.

**Cause.** Its graph has no name, and to take it under the name `graph` needs a record in the directory.

**Fix.** In a read-only directory `relay-kmer` opens such a graph without a name. It compares the reads by itself. That costs nothing.

**Test.** `python.test_read_only` opens every format read-only, from C++, Python and `relay-kmer`.
