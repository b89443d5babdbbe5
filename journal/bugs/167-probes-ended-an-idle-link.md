# Bug 167: keepalive let the kernel end an idle link in a cut

**Found by** someone attacking the fix of bug 112.

**How it showed.** A fix of [bug 112](112-deaf-link-told-late.md) caused it. At a timeout of 18 s an interface was down for 15 s, and an epoch began 13 s into that. It failed as `broken_link`.

**Cause.** By reading: unanswered probes, one each second, count towards `tcp_retries2` once data can't leave the host ([bug 68](68-kernel-gives-up-first.md)).

**Fix.** A probe is repeated after a quarter of the timeout, rounded up, so at most about four fit into a cut. That job goes on.

**Test.** `cluster.DeafLinks.FewProbesOfAnIdleLinkFitIntoACut`, which fails without the fix. **Cost.** Six probes take most of the wait for a deaf link, where they took a third.

**Attempt to break the mend.** Both runs with an interface down for 15 s of 18 s went on.
