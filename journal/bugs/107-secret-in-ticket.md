# Bug 107: the secret travelled in each ticket

**Found by** the review of commit 149963b that made the first list of bugs, which saw it once or by reading.

**How it showed.** By reading. Under srun and mpirun the agent sent each process the job's secret, unencrypted, on their
local socket, although `docs/security.md` says that it never travels. A tracer's log would have had it.

**Cause.** The message had the same fields as the ticket that `relay run` puts in the environment.

**Fix.** The message leaves it out. The process has it from the invitation, or it could not have called.

**Test.** `Ticket.TravelsWithoutTheSecret`, and `SideAgent.DoesNotSendTheSecret` on a real socket.

**Cost.** A change of protocol, within `RELAY011`.

**Attempt to break it.** Under strace, a job of two with Slurm's variables sent the secret twice before the fix, and never
after it.
