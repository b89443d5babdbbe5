# Bug 203: the port for signed calls was one that a process needed

**Found by** someone attacking the fix of bug 69.

**How it showed.** In a range of the documented size, the job did not start for want of a port. The fix of bug 69 caused it.

**Cause.** An agent signs if the range has a port to spare. It did not count a rendezvous in the range, the spares of other launchers on its host, or launchers there that have other cores.

**Fix.** The rendezvous tells each launcher how many ports its whole host needs, and node rank 0's adds its own.

**Tests.** The three cases of `hostile.StartsAnyway` that start on one host fail without the fix.

**Cost.** A placement has one more field, and half of the key of a launcher's cores now stands for its kernel and network namespace. Launchers that have both in common count as
sharing the range even if each has its own address, so in a tight range they don't sign. So do machines that were cloned while running, since they have one boot id.

**Attempt to break it.** One host name started in the smallest range. Two host names on one network, as with containers that use their host's, still took a port that a process needed.
The host name is now no part of that half of the key (`test_if_a_neighbour_with_another_host_name_does`).

**Attempt to break it.** After that mend, two host names on one network started with a range of 6 ports, where 65b7d43 failed, and with one of 8.
