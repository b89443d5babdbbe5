# Should a newcomer's system libraries be compared? No rule was found that refuses only the right hosts

[Bug 1303](bugs/1303-leave-trusts-untried-heirs.md) remains for files under `/lib`, `/lib64`, `/usr/lib` and `/usr/lib64`. What is under `/usr/local`, `/opt` or an environment [is compared](1900-files-of-one-name-are-alike.md).
None of these rules was built.

| Rule | Whom it would refuse |
|---|---|
| A newcomer must match what some first host had | Every replacement on a host that has had a security update since the job began, and every host that was rebooted into one. Those are the hosts that a long job needs |
| The same, but for the C and C++ runtimes | The same hosts, through `libssl`, `libz` or any other library that a distribution patches |
| Compare only the version in a library's file name | A host of a newer release, which is admitted today. And it misses a rebuilt library, which is how one comes to compute something else |
| Compare the system's Python packages, but no libraries | Fewer, but it would be a second rule for one case, and NumPy's arithmetic lies in libraries that it leaves out |

A refused replacement can cost a job its quorum or its last heir, and would do so in the ordinary course of running a cluster. A system library that changes a program's answer is rare beside that.
So the bug stays open. A job in one container image does not meet it.
