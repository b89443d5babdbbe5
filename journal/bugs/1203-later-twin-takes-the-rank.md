# Bug 1203: the later of two processes of one rank can take it

**Found by** an attempt to break the fix of bug 1105. It shows at 43d67413 too.

**How it shows.** Two processes of rank 1, with one name and command, wait for a late rank 0. The job forms with whichever calls first, and ends well with inputs of two samples.

**Cause.** Twins both go on, so that the agent can refuse the start and name them. It does so only if both arrive before the job is complete.

**Fix.** Nothing says which twin belongs with the other ranks, so neither may join. A process that finds its rank tried already leaves a record of that.
Each looks for the record once all ranks have come, and before it enrols. The others hear at once that the rank has left.

To have the later one tell the agent was weighed. That changes the protocol, and still lets the job form with the earlier one, or with one whose twin is on another host.

The name of a socket now decides something, and any user could take it. So it counts only if this user holds it.

**What is left.** A twin that comes after the look is refused alone, as in [bug 300](300-loop-inside-a-step.md). On a host that can't write to the folder, only the later twin knows.

**Cost.** One more `open` in the shared folder for each rank. A start whose rank has a twin on another host used to go on with the first, and now fails.

**Tests.** `StartUp.RefusesTheLaterOf*` and `StartUp.RefusesTheEarlierOf*`.
