# Bug 914: a container's operation could change at a restore

**Found by** an independent check.

**How it showed.** A Python hash map was committed to a directory with `operation="add"`. A new job restored it with `"max"`, and took its sums for maxima.
C++ did the same. C has no `State`.

**Cause.** A commit recorded only the types of keys and values.

**Fix.** The manifest ends with the name of each built-in operation, and a restore compares them. `Combining` and `Erasable` don't count.
The format keeps its number, since its readers ignore what follows.

**An attempt to break it** had a newcomer with another operation left alone. It restored from memory, where nothing compared operations. They are now in the
manifest that every process holds, and so are the containers' labels, which an heir had lacked too. `launcher.test_catching_up` shows it.

**Left.** Earlier commits have no such names, and open as before. A program's own operation has none either, since a type's name says nothing of what it does: see bug 1030.

**Cost.** A program that only reads a commit must name its operation too.

**Tests.** `state.cases.Restores` and `python.test_state`.
