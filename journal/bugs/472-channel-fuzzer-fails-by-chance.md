# Bug 472: `fuzz.channel` failed by chance

**Found by** a run of the tests on a busy machine.

**How it showed.** "A channel closes when its peer does" did not hold, once. The input passed when it was run again.

**Cause.** The fault is in the fuzzer. It closes the peer's socket and looks at once. A process that reads its descriptors in `/proc`, as `ss -p` does, holds the socket for a moment, and the close then takes effect later.
Beside a loop that does so, it failed within 2 s, twice of twice.

**Fix.** The fuzzer shuts the socket down before it closes it. It then passed 30 s beside that loop. No check has changed.

**A second reader** found it as strict as before.
