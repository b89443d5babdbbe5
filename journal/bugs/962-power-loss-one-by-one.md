# Bug 962: The soak's power loss lets a process see its agent die

**Found by** a run of `independent.soak.c.Rehearsal`, whose record was not kept. One of 33 more failed on two busy cores. It is a fault of the test.

**How it showed.** The checker said that a rank was named though it was not lost, on a host that had just lost power.

**Cause.** The power loss killed the host's processes one by one, the launcher before its ranks. One rank had time to record that its agent had gone
and that it was refused. The checker rightly takes no refusal as a reason to name a rank. Relay's lists were right.

**Fix.** All of the host's processes are stopped before any is killed, children first, since the kernel wakes a stopped orphan. The checker is unchanged.
A power loss takes one more pass over the processes.

**Test.** `independent.soak.Harness` puts 0.3 s between the signals. Without the fix, a process sees its neighbour die.
