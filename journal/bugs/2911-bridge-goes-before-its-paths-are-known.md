# Bug 2911: the only bridge goes before the paths that need it are known to be dead

**Found by** the developer who mended bugs 2632 and 2633, as what those fixes leave.

**How it shows.** Among five hosts, large packets stop passing from 0 and 2 to 1 and 3. At once the process of host 4 is killed. Its launcher leaves, and two healthy hosts are named. That can cost the commit. If the job has first worked over that bridge, the launcher stays and all four go on.

**Cause.** A dead path is known only once something has met it, or [the paths have been tested](../2743-paths-are-tested-before-a-host-goes.md). That leaves three forms:

| The bridge | Why nobody knows |
|---|---|
| Loses its processes within seconds of the paths' death | A crash starts the test only at a host that has carried something |
| Is removed just after a firewall has closed only the processes' ports | The test uses the agents' connections |
| Calls `leave()` without a `Checkpoints`, beside paths that drop large packets and have no link | [No test precedes that](../2742-a-bridge-outlasts-its-processes.md) |

Only the first was run. The others are by reading.

**Not mended.** The test of the paths closed the other forms. Left to try: run it before every host's farewell, and on the processes' ports too.

**Case.** `tests/known_bugs/hosts/bridge_crashes_as_paths_die.sh`.
