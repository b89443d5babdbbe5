# Bug 47: a full standard error held back the news of a crash

**Found by** the review of commit 149963b that made the first list of bugs.

**Cause.** The launcher is also the agent, and wrote its lines with a blocking `write`. So did the control
thread of each process, for "waiting for rank".

**Fix.** Those two threads hand their lines to a thread that exists only while lines wait
(`os::BackgroundLog`). They wait 0.1 s for the first, which keeps the order on a healthy stream.

**Not chosen.** `O_NONBLOCK` would change the stream for every process that shares it, and another writer can
fill a pipe between `poll` and `write`.

**Test.** `launcher.test_streams`, `FullStandardError`.

**Cost.** Relay's own lines are lost if the stream is still blocked 5 s after the end. Past 10,000 waiting
lines, the rest are only counted. If no thread can be started, a line is written as before.

**Attempt to break it.** With a full standard error, a crash, a restart and a regroup went through, and the
launcher ended 5 s later. Nothing was found.
