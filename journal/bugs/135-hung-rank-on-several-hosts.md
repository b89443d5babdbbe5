# Bug 135: on several hosts, a hung rank held its launcher if something else had failed the job first

**Found by** someone attacking the fix of bug 40.

**Cause.** The pause limit names a process lost only while another waits for it. If the others gave up on an abort or
a crash first, the hung one stayed a member, and its launcher took the job to be running. Bug 40's fix saw only those that gave up on the same host.

**Fix.** A process that has passed the pause limit in a failed epoch counts as abandoned once any process anywhere has seen the failure, or aborted, and has then left or called `exit()`.
Its launcher ends it 10 s later, unless survivors have had it named meanwhile. That takes no vote from survivors that are yet to regroup, since the launcher then stays as after any crash.

**Test.** `launcher.test_endings`, `test_so_are_those_on_other_hosts_whatever_failed_the_job`, and `BusySurvivor`.

**Cost.** `Report` has a field more. Once a process on another host has given up, one that is past the pause limit may be ended although it is only busy, as was already so on the same host.

**Attempt to break it.** The first fix took any loss after the ruling for giving up. Two crashes 1.5 s apart, while all ranks worked inside an epoch and nobody waited,
had the launcher end the survivors, which used to regroup. Now an agent reports whether a process that ended had seen the failure, and only that counts.
Nor does one count that crashes while it waits to regroup, on any host: the older rule for the same host took that for giving up too.

A second attempt found that a rank that was killed between the news and `regroup()` still had busy survivors on other hosts ended. Now only an end that the process chose counts there (`BusySurvivor`).

A third try also counted `abort()`, as by an uncaught exception, and `_exit()`. It did end the hung rank. But a failed assertion, a heap check and a crash handler end in the same ways, and a paused survivor on another host was then ended,
even with `--restart`, in a job that used to finish. To lose such a job is worse than a launcher that outstays a failed one, so that try is undone (`test_nor_if_that_is_by_a_failed_assertion_or_a_handler_that_quits`).

**The rest.** If all the others end by a signal, an uncaught exception or `_exit()`, nobody waits for the hung rank. Up to any moment that is the same run
as one whose last survivor is busy, and will wake and finish. But the user's pause limit permits the end of both. So the rank counts as abandoned once the
regroup is overdue, by the rule that already ends waiting replacements: twice the pause limit, the timeout and the wait for replacements after the failure.
The tests of busy survivors pass unchanged. The cost is that a survivor which stays away from an open epoch for all that time, and 10 s more, is ended.
Without a pause limit the launcher waits, as P5 demands. `test_so_is_one_that_nobody_is_left_to_wait_for_once_the_regroup_is_overdue` shows it.
