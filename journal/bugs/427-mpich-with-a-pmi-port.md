# Bug 427: No job starts under `mpiexec -pmi-port`

**Found by** a tester of the clients.

**How it showed.** The join failed with "PMI_RANK and PMI_SIZE are not a rank and a size".

**Cause.** With that flag MPICH does not set those variables, and Relay does not speak PMI.

**Fix.** The rank is `PMI_ID`. For the size, the process greets the proxy at `PMI_PORT` and says `finalize`. The fear had been that an MPI library needs
that conversation, but the proxy takes a second one after the first has ended. It does keep only one connection for a rank, so a process that already
has one open is still refused, and told to join with its communicator.

**Cost.** One local connection at each join.

**Test.** `site.mpi`, which also starts an MPI program afterwards.
