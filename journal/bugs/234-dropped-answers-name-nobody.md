# Bug 234: a port that passes only the handshake has nobody named (open)

**Found by** someone attacking the fix of bug 72.

**How it shows.** Packets of over 100 bytes from one process's port are dropped. Calls to it pass the handshake and are accepted, but the link's first frame is lost.
The job got `broken_link` every 13.5 s at a timeout of 4 s, and nobody was named in four generations.

**Cause.** The callee's end goes deaf with only small packets waiting, if the job sends no large ones. A link that goes deaf again counts against a host only if a large one waits ([bug 72](72-only-small-packets.md)),
and the clocks of a call ([bug 183](183-turned-away-for-ever.md)) stop at the end of the handshake.

**A try that failed.** To count only an answer to the call that is not acknowledged changed nothing, since that answer is small enough to pass.

**A try that was undone** (8978b64). A link counted as silent while nothing that it sent after the call had been acknowledged. That named the right host, unless another process there got a large packet through.
But a tester then had a healthy host named, in 3 runs of 3: an idle connection went deaf before its first epoch in two generations, while another carried large packets the other way. A wrong name is worse than this failure.

**Left to try.** The same, with silence kept by process and not by host, and cleared by a large packet in either direction. That needs a new message, and the tests of congestion ([bug 165](165-congestion-named-hosts.md)).

**Test.** `known_bugs.234-dropped_answers_name_nobody`, expected to fail.
