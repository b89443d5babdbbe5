# Bug 1423: over UCX's TCP transport, a conveyor's destructor could spin at a cut

**Found by** `fabric.dead-link-one-way`, which hung once on a busy machine. With eight at once on four cores, 22 of 234 runs did.

**Cause.** `ucp_worker_destroy` of UCX 1.13 sends nine bytes of farewell on each connection, and tries again without end. A connection that was full when it was cut never takes them.

**Fix.** Only tests can use that transport ([bug 44](44-ucx-tcp.md)), so the module that allows it also fails such a send when there is no room. The scenario is unchanged.
To shut UCX's sockets from the library would have meant finding them in `/proc`, for no user's gain.

**Test.** The same scenario under the same load: 0 of 343 runs hung.
