# Bug 382: a rank behind a Python driver outlives its killed launcher

**Found by** a tester of the operator's tools.

**How it showed.** The rank was `subprocess.run(["timeout", "100", PROGRAM])`. After SIGKILL of the launcher, the program computed on and printed its result 14 s later, where it could spoil the next job's output.

**Cause.** A program that has left its rank's process group ties itself through the inherited lifeline, and Python closes that.

**A try that was undone** (dd4d8c8). The launcher listened on a second local socket. A program without a lifeline called it as it joined, and had the kernel kill it when that call ended.
That ended the ranks. But a tester found that it also killed programs that were right: behind a plain Python driver, one that saves on SIGTERM lost its 2 s to do so,
and one in a PID namespace was killed with exit code 0. To lose output in plain use is worse than this bug.

**Fix.** A program that has inherited no lifeline makes one, and sends both ends with its enrolment. It ties itself once it has been enrolled.
A launcher that ends in good order unties it first, so only the launcher's death kills it.

**Cost.** Two descriptors in the launcher for each such rank. A program that has yet to join is not tied, and fails when it tries.

**Test.** `launcher.test_signals`.
