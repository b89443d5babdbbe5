# Bug 430: a fabric port that was down ended the whole job

**Found by** a tester of the clients.

**How it showed.** Over UCX, one host's port lost its carrier. The epoch failed with `broken_link`, and the job regrouped. That host's next conveyor threw "could not start UCX", which aborted the job everywhere.
A flap of 2 s did the same, if a conveyor was made meanwhile.

**Cause.** Each conveyor starts UCX anew, and UCX lists only the ports that are up. Relay took that for a host without a device.

**Fix.** In a process that has used the fabric before, or that joined a running job, the worker waits for the device, and looks twice a second. Its links meanwhile count over TCP what they could not send,
as on any fabric that carries nothing. So a flap only delays, and a port that stays down gives `broken_link`, and then has one end named. To keep UCX's context would have been shorter, but a worker opens the ports again.

A port that is down at the first conveyor of a process that started the job is still an error: it can't be told from a host that has none.

**Test.** `fabric.FabricPortDown`, over UCX's TCP transport. It was not run on RDMA.

**Cost.** A link's counts may now come before its introduction. A replacement on a host without a device is named after two failed epochs, where it aborted the job at once.

**Attempt to break it.** A port that went down between UCX's listing and the worker's start still aborted the job, within 30 flaps of 50 ms. That is now waited for too, and the job outlasted 104 flaps.
That mend has no test, since the window can't be hit at will.

Another tester then made 1,913 flaps of three kinds, with no abort and no regroup.
