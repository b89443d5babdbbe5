# Bug 382: a rank behind a Python driver outlives its killed launcher (open)

**Found by** a tester of the operator's tools.

**How it showed.** The rank was `subprocess.run(["timeout", "100", PROGRAM])`. After SIGKILL of the launcher, the program computed on and printed its result 14 s later, where it could spoil the next job's output.

**Cause.** A program that has left its rank's process group ties itself through the inherited lifeline, and Python closes that.

**A try that was undone** (dd4d8c8). The launcher listened on a second local socket. A program without a lifeline called it as it joined, and had the kernel kill it when that call ended.
That ended the ranks. But a tester found that it also killed programs that were right: behind a plain Python driver, one that saves on SIGTERM lost its 2 s to do so,
and one in a PID namespace was killed with exit code 0. To lose output in plain use is worse than this bug.

**Left to try.** The same, with the usual 2 s at any exit code, and with programs known by the id that the launcher sees.

**Test.** `known_bugs.382-rank_outlives_its_launcher`, expected to fail.
