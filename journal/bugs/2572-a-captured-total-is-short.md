# Bug 2572: a total that slices keep in a captured variable is short after a loss

**Found by** an independent check, as [entry 2240](../2240-a-total-in-the-programs-memory.md) tells. It gave 20 for 64, where 08f545a7 gave 64.

**Cause.** Finished slices are committed and not made again, but the variable starts at 0 in each attempt.

**Fix.** [A slice's function captures nothing](../2571-a-resumable-call-names-its-phase.md#captures), and its arguments are `const`. Python refuses an assignment to an outer name. Both errors name the `Array` of totals.

**What stays.** A global in C++, a handler's captures, `unsaved()`, and a Python object that is changed in place. `docs/limits.md` lists them.

**Tests.** `state.slice_call.Compiling` and `python.test_slice_call`.
