# Bug 610: an evicted agent ignored its own report

**Found by** the simulator, in seeds 754632174 and 3395683195.

**How it showed.** The list of an evicted host had nobody across a cut, or everybody.

**Cause.** An agent ignores the report of any agent that is named, and so it ignored its own.

**Fix.** An agent believes what it saw itself. [Who is owed a farewell](../260-who-is-owed-a-farewell.md) has the design.

**Test.** Both seeds are pinned in `tests/sim/CMakeLists.txt`.
