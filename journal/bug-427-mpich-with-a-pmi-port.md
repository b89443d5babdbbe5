# Bug 427: No job starts under `mpiexec -pmi-port` (open)

**Found by** a tester of the clients.

**How it showed.** The join failed with "PMI_RANK and PMI_SIZE are not a rank and a size".

**Cause.** With that flag MPICH does not set those variables, and Relay does not speak PMI.

**Why it is open.** No fix was tried. The failure is loud and loses nothing.

**Test.** `known_bugs.427-mpich_with_a_pmi_port`, expected to fail.
