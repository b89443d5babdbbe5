# Bug 2302: a host's only process is not replaced after a lack of memory

**Found by** an independent check. It is the same at 5192013e.

**How it shows.** Under `--restart`, the only process of a host is refused memory. Its replacement is told "this node has left the job, as all its members have", and the job goes on with one host fewer.
After SIGKILL it is replaced. No answer is wrong, and no commit is lost.

**Not mended.** By reading, the starved process ends in good order, so its agent takes the host to have left. It should stay for an applicant, as it does after a crash.
