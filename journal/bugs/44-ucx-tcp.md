# Bug 44: a stranger could write to any address through `ucx-tcp`

**Found by** the review of commit 149963b that made the first list of bugs.

**How it showed.** With `RELAY_FABRIC=ucx-tcp`, 41 bytes to UCX's port crashed the process. UCX's sockets also leaked
into children.

**Cause.** UCX's TCP transport authenticates nobody, and has a request that writes to memory.

**Fix.** It was only ever for testing the UCX link without RDMA, so only a build with `RELAY_BUILD_TESTS` has it. In any
other, making a conveyor throws before UCX is started, whether the choice came from the environment or from code.

**Test.** `fabric.UsersBuild.RefusesTheTransportThatIsOpenToStrangers`.

**Cost.** Users lose that transport. It was slower than Relay's own TCP.

**Attempt to break it.** With `context.cpp` compiled as for users, `ucx-tcp` is refused, and `UCX_TLS=tcp` with `ucx` does
not bring it back. A build with tests still has the fabric, as intended. No whole build for users was tried.

## Again: the README installed such a build

**Found by** an independent inventory of known faults. `scripts/test` leaves a build with tests and UCX in `build/`, and the README's next command installs that.

**Fix.** No build of the library allows the transport by itself. It looks for a symbol that only `tests/fabric/allow_ucx_tcp.cpp` defines, which the tests link or
preload, and which is never installed. So a build with tests installs what any other would. Refusing the install was the other way, but the tests
that install would have needed a way round the refusal, and users could have taken it too. It costs nothing.

**Test.** `packaging.install` asks an installed `relay-bench` for `ucx-tcp`, which ran before the fix.

## What has no row among the open bugs

Over RDMA, UCX reads what any host of the fabric sends, and waits for ever for memory that it can't pin. Both are UCX's own, and the manual has always excepted them from its promises.
Neither has been seen or has a case, since Relay has never run on RDMA hardware. No fix has been tried.
