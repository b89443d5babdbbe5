# Bug 2901: the pause limit never struck a loop in a value's own operator

**Found by** a model that tested [the pause limit's rule](../2780-whose-code-is-running.md).

**How it showed.** A process that looped in its struct's `operator+=` under `Add`, or its `operator<` under `Max`, hung the job. Before that rule it was named after 2 s.

**Cause.** The built-in operations counted as Relay's own code, whatever they called.

**Fix.** `Add`, `Min` and `Max` count as the program's code unless the value is a number. So does a placement whose check was put off.

**Cost.** One read of a thread-local for each such update.

**Test.** `fault.own_work`, with the way `operator`. The placement has no test.
