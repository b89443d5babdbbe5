# Bug 382: a rank behind a Python driver outlived its killed launcher

**Found by** a tester of the operator's tools.

**How it showed.** The rank was `subprocess.run(["timeout", "100", PROGRAM])`. After SIGKILL of the launcher, the program computed on and printed its result 14 s later, where it could spoil the next job's output.

**Cause.** A program that has left its rank's process group ties itself through the inherited lifeline, and Python closes that.

**Fix.** The launcher listens on a second local socket, the `Anchor`, and does not answer there. A program without a lifeline calls it as it joins, and has the kernel kill it when that call ends.
The connection to the agent would not do, since it carries messages and ends when the process leaves the job.
The tie would also kill a program that has left the job and outlives its wrapper, so a launcher that is about to exit with 0 waits for such programs.
A first version waited for all that were tied, and so for ever for one that was named lost and hung. It waits only for ranks that ended well.

**Tests.** In `launcher.test_signals`: `test_also_if_its_wrapper_has_closed_the_inherited_descriptors`, and the one after it.
`hostile.LeftInAListener` attacks the anchor too. The other hostile tests, which expect an answer, leave it out.

**Cost.** One descriptor in the launcher, and one in each such program. Calls past `net.core.somaxconn` tie nothing, nor is a program tied before it calls `join`.
One in a PID namespace of its own is not awaited, nor is any if the launcher has no descriptor to spare.
