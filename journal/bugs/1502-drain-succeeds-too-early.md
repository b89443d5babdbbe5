# Bug 1502: `relay drain` succeeded while the host still had its vote

**Found by** an independent check of the operator's tools.

**How it showed.** The first of two hosts was drained, and switched off as soon as the command had returned. The other had the whole state, but was refused as a minority, in 6 of 24 runs at 15% packet loss.

**Cause.** The leaving processes answer the command. Their agent's farewell comes after that.

**Fix.** An agent with notice closes its port once the others have its farewell, and the command waits for that. A host that no longer answers at all counts as gone after 5 s.

**Not chosen.** To ask the hosts that stay fails if all of them are new, since the command knows none. To wait for the launcher's exit would also wait for whatever its scripts still do.

**Tests.** The two about the command in `launcher.test_after_a_drain`.
