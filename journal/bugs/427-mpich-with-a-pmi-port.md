# Bug 427: No job starts under `mpiexec -pmi-port`

**Found by** a tester of the clients.

**How it showed.** The join failed with "PMI_RANK and PMI_SIZE are not a rank and a size".

**Cause.** With that flag MPICH does not set those variables, and Relay does not speak PMI.

**Why it stayed open.** No fix was tried. The failure is loud and loses nothing.

**How it ended.** See [faults at real sites](../220-faults-at-real-sites.md).

**Test.** `site.mpi`.

**Still open.** With that flag a rank gets only `PMI_ID`, `PMI_PORT` and its place on its own host, so the job's size would have to be asked over PMI.
That was not built, since an MPI library in the same process needs that conversation. `known_bugs.427-mpich_with_a_pmi_port` is expected to fail.
