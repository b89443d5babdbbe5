# Bug 310: a dict in Python's `state.values` came back in another order

**Found by** a tester of the clients, at b42480d.

**How it showed.** A job took the next sample from a dict in each phase. After one crash it counted one sample twice and another never, and exited with 0.
An `IntEnum` came back as a plain `int`, with a wrong total too.

**Cause.** Processes compare the bytes of their values, so dicts were written with sorted keys. Subclasses of numbers and strings passed for those.

**Fix.** Dicts are written in their order. Equal dicts may differ in order between processes, so before a commit or a restore rank 0 hands round its text, with a digest that ignores
order. A process whose own digest is the same saves that text. Any other keeps its own, and the commit fails as before. Subclasses are refused, but for NumPy's `float64` and `str_`, which every sum gives.

**Tests.** `python.test_state`: `test_dicts_keep_their_order`, `test_an_enum_is_refused`. `test_values_that_differ_in_more_than_order_are_misuse` is a guard, and passed before.

**Cost.** In Python a commit or a restore has one more epoch for each factor of 16 in the job's size, and goes through the JSON twice more. C++ has no new step. Older commits are read as before.

**Attempt to break it.** Four jobs of 18 processes with kills kept their order. But the first fix also left the keywords of `State` in each process's own order until the restore, so counters made from a set of names were swapped.
The keywords are sorted again, as they always were.
