# Bug 900: no job started over IPv6 if rank 0's host name meant 127.0.1.1 there

**Found by** an independent check of the guards against strangers and bad input.

**How it showed.** Both launchers timed out, and each blamed the other.

**Cause.** The rendezvous took the family of its wildcard from what its own name resolved to.

**Fix.** A name that means loopback, or nothing, says nothing of the family. A host that has an outward IPv6 address then listens
on both, under any launcher. Mapped addresses are passed on as IPv4.

**Cost.** None.

**Test.** `site.names`.
