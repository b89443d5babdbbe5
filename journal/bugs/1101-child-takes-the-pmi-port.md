# Bug 1101: under `-pmi-port`, a child broke its parent's MPI, and `relay run` was refused

**Found by** an independent check of the fix of bug 427, which caused the first half.

**How it showed.** An MPI rank ran `relay-kmer --version` through a helper that closes descriptors, and its own `MPI_Finalize` then failed.
And `mpiexec -pmi-port -n 1 relay run` spoke of an unknown launcher.

**Cause.** The proxy keeps one connection for each rank, and a process looked for MPI's only among its own descriptors. It also compared only the port.
`relay run` read rank and size in a way of its own, which knew nothing of the port.

**Fix.** The ancestors' descriptors count too, and only connections to this host. One function reads rank and size for both.

**Cost.** Such a child can't join, and is told to leave the flag out. Only the greeting that breaks MPI gives the job's size.

**Test.** `site.mpi`. No test has a connection to the same port of another host.
