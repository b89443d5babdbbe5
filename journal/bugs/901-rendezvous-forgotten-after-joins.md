# Bug 901: node rank 0 could not rejoin once the others had come by `--join`

**Found by** an independent check of the operator's tools.

**How it showed.** After a rolling replacement, node rank 0 waited for a new job and timed out.

**Cause.** It hears of the job only from launchers that call the rendezvous, and those that joined did not know its address. A
node rank 0 that joined opened none.

**Fix.** The job's layout has the address. A launcher that joined calls it like any other, but takes no seat. A node rank 0 that
joins listens there again if the address is its own.

**Cost.** The protocol.

**Test.** `launcher.test_rendezvous_after_joins`.
