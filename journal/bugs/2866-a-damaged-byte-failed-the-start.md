# Bug 2866: one damaged byte or a reset failed a start

**Found by** a model that flipped one bit in each of a job's first 46 packets. Five jobs did not start.

**Cause.** A damaged handshake looks like another secret, and one denial was believed. A launcher whose channel to the rendezvous broke after its placement was taken to have gone.

**Fix.** It takes three denials in a row. A launcher calls again with the random number of its first call, and each end repeats all that it has said. The rendezvous skips what it has heard.
It keeps a seat for 5 s after a reset or damage, and not at all after an orderly close, which shows an exit.

**Weighed.** To begin the start again would stop processes that already run. To keep the seat for the whole timeout would hide a launcher's exit for as long.

**What is left.** A launcher that joins a running job, and loses its channel between its placement and the roster, still fails. The job goes on.

**Cost.** A launcher that exits with a reset during the start is missed 5 s later. A wrong secret is told 30 ms later.

**Test.** `encryption.network.Start` alters a byte in each of the first 47 packets in turn, and resets the channel at either end.
