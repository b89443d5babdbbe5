# Bug 234: a port that passes only the handshake has nobody named (partly open)

**Found by** someone attacking the fix of bug 72.

**How it shows.** Packets of over 100 bytes from one process's port are dropped. Calls to it pass the handshake and are accepted, but the link's first frame is lost.
The job got `broken_link` every 13.5 s at a timeout of 4 s, and nobody was named in four generations.

**Cause.** The callee's end goes deaf with only small packets waiting, if the job sends no large ones. A link that goes deaf again counts against a host only if a large one waits ([bug 72](bug-72-only-small-packets.md)),
and the clocks of a call ([bug 183](bug-183-turned-away-for-ever.md)) stop at the end of the handshake.

**Narrowed.** A link also counts as silent, whatever is waiting, while nothing that it sent after the call has been acknowledged. The second failure then names a host, as in bug 72.
That holds with one process on the host, and if the fault is on all of its processes' ports. If the callee has only one host that calls it, nothing shows which end is at fault, and the caller may be the one to go.

**Tests.** `cluster.cuts.FaultFromTheStart.test_calls_that_pass_the_handshake_and_hear_no_more` and `Watched.ReportsTheSilenceOfALinksFirstPacket` fail without that.

**Cost.** One or two more system calls as a link is made. `push`, `pull` and `advance` are as they were.

**The author's attempt to break it.** To count small packets had healthy hosts named in congestion ([bug 165](bug-165-congestion-named-hosts.md)). Nobody was named for deaf links in twelve jobs at a timeout of 2 s, which made a new conveyor for each epoch and ran for 110 s.
Six sent no large packet, and lost 60 to 80% of the frames from their ports. In the other six, 18 processes sent to one through queues of four packets at 0.25 to 1 Mbit/s, and each job got `broken_link` three to seven times.
Still, a host can now be named if a link's first frame is starved in two generations, in a direction that carries no large packet.

**A try that failed.** To count only an answer to the call that is not acknowledged changed nothing, since that answer is small enough to pass.

**Still open.** If another process of the same host gets a large packet through, that clears the pair of hosts, and nobody is named. To the agent this looks just like the congestion of bug 165.
`known_bugs.234-dropped_answers_name_nobody` shows it, and is expected to fail.

**Left to try.** The agent could remember such silence by process and not by host, and ignore the proofs of others. That needs a new message, and the tests of congestion.
