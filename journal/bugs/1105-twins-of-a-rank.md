# Bug 1105: two living processes of one rank were not named

**Found by** `StartUp.RefusesTwoProcessesOfOneRank`, after a fix of bug 300.

**How it showed.** The second was told that its name had had its job, and the start went on with the first.

**Cause.** The record of a rank's try does not say whether its process has gone.

**Fix.** While it tries, a process holds a local socket's name. One that finds it taken goes on to the agent, which refuses the start and names both.
A twin on another host is still refused by itself, and is told of this cause too.

**Cost.** One descriptor during `join()`.

**Test.** That one. `StartUp.TrustsNoFileThatOthersCouldHaveWrittenOrRead` had one rank give up and come again, which is now refused. It fetches twice in one try, as `join()` does.
