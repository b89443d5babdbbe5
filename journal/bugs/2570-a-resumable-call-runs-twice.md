# Bug 2570: a resumable call runs again after its own commit

**Found by** a model that tested the manual as a user.

**How it showed.** The example in `read_slices.hpp` counted 1,000 reads as 2,000, with exit code 0, after a drain or a rerun with `--resume=any`.

**Cause.** `run_resumable(slices, make)` ran whichever phase was next, also after a restore of the commit that it had made itself.

**Fix.** [The call names its phase](../2571-a-resumable-call-names-its-phase.md), and is skipped if that is committed. The form without one does not compile, and raises `MisuseError` in Python.

**Tests.** `ChosenPhases.ARetrySkipsThePhaseThatIsCommitted`, `state.slice_call.Compiling` and `python.test_slice_call`.
