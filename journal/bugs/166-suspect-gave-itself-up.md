# Bug 166: a host gave itself up for another's fault

**Found by** someone attacking the fix of bug 72.

**How it showed.** The fix of [bug 72](72-only-small-packets.md) caused it. Host 0 outlived a deaf link with host 4. Later host 3 got a wrong MTU, and host 0 was named, alone
or beside host 3. In one run that left no quorum.

**Cause.** A host under suspicion gave itself up before it had seen the others' reports.

**Fix.** It only says in its report that it is a suspect, and complains as the others do. The blame prefers a suspect among choices that cost the same votes, so it never names more hosts.

**Test.** `Blame.ASuspectGoesOnlyWhereEitherEndWouldDo`, which fails without the fix. **Cost.** A report has one more field.

**Attempt to break the mend.** In two runs the host with the wrong MTU went alone at the second fault, and three went on.
