# Bug 2407: a commit of slices drops a container that its phase starts from

**Found by** a model that tested committed state.

**How it showed.** A later container was read and destroyed before the call. The retry found it empty.

**Cause.** The commit saved the containers as they were then, and the values as they were before.

**Fix.** It [keeps the phase's start](../2402-the-start-of-a-phase-is-kept.md), with the containers that existed there.

**Test.** `state.halves.SeesTheStart`.
