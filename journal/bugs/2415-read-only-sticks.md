# Bug 2415: a restore during a read-only spell ends the job later

**Found by** a model that tested the operator's tools.

**How it showed.** The next commit was refused as read-only, although the disk was writable again.

**Cause.** That restore made no claim, and nothing tried again.

**Fix.** The next commit makes the claim, if the directory still has one of the job's own.

**Test.** `state.disk.Disk`.
