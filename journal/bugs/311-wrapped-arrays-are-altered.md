# Bug 311: Python still altered items that came in other wrappings

**Found by** a tester of the clients, at b42480d.

**How it showed.** Records in a list lost nanoseconds or the end of a subarray, and in a deque or a memoryview they had their fields swapped. A column of pandas was rounded, masks were dropped,
and so were imaginary parts. Float counters took `None`, and made infinity of 10^60.

**Cause.** [The fix of bug 96](96-python-alters-items.md) judged all but plain arrays by Python's values for them, and to make those had already altered them. `add` checked nothing for floats.

**Fix.** Whatever has a dtype of its own is judged as an array. Arrays and records inside any sequence have their fields and times checked first. Masked values are refused, as are amounts that are not real or do not fit.
An amount is still rounded to a float counter's precision, as the sum is.

**Test.** `python.test_conveyor`: `test_no_wrapping_hides_a_conversion`.

**Cost.** A column of `int64` for a field of `uint32` is now refused whatever its values, as such an array is. A list takes one more pass, and `float64` amounts for `float32` counters two. Neither was timed.

**Attempt to break it.** An `IntFlag` in a list raised `RecursionError`, and `[np.ma.masked]` and `Decimal("1e400")` still passed as amounts. All three are mended and in the test. A `namedtuple` is still matched by place, as any tuple is.

A second attempt, of about 40 cases, found no legal use that fails. A plain `enum.Flag` or a `UserString` is refused as before, but with `RecursionError`.
