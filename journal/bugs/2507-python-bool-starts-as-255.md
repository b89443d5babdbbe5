# Bug 2507: in Python, a `bool` with `"min"` started as 255

**Found by** a model that tested leads in the Python package.

**How it showed.** C++ read 1,836,000 from a commit of 7,200 flags. NumPy shows the byte only in `view()` and `tobytes()`.

**Cause.** A `bool` is compared as a `uint8`, and took that type's start.

**Fix.** It starts as 1. `Results` finds the bools of a record from its description, and gives 1 for any that is not 0. A restore stays exact, so a job that goes on from an old commit still has 255 where nothing was ever sent.

**Tests.** `tests/python/starts_test.py` compares the start of every number, operation and shape bit for bit, in a part, a gather and a commit. No other was wrong. It also reads a commit of 54538ec7. **Cost:** a reader makes one pass for each bool of a record.
