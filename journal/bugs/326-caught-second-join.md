# Bug 326: a program that caught its own second `join()` failed behind a wrapper

**Found by** someone attacking the fix of bug 320, which caused it.

**How it showed.** Under `timeout`, such a program finished its work, and `relay run` exited with 1 and blamed a second program.

**Cause.** Any call after the enrolment counted as another program's.

**Fix.** The agent keeps the id that the kernel gives for the process that enrolled, and that one's later calls count for nothing.

**Test.** `launcher.test_endings.HiddenJoins`, `test_nor_is_a_second_join_that_the_program_itself_catches`.

**Cost.** A system call for each enrolment. If that process leaves the job and then dies of a second join, also after an `exec`, a wrapper can hide that, as it can any crash after `leave()`.

**Attempt to break it.** A caught second join passed behind `timeout`, in a PID namespace and after `leave()`.
