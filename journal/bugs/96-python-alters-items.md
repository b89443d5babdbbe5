# Bug 96: Python altered items as it converted them

**Found by** an outside check against the promises, at commit 149963b.

**How it showed.** An int64 of 2^53 + 1 arrived rounded in a float64, and so did a list's 2^24 + 1 in a float32. 10^60 became infinity, 2 became `True`, 7 bytes were cut to `V4`,
the year 3000 became 1830 in nanoseconds, and records whose fields were in another order were swapped.

**Cause.** An array was converted if NumPy called that safe, which these are. Of a list, only integers and texts were checked.

**Fix.** An array of integers that becomes floats, or of times that changes its unit, must convert back equal. A field's name may not move to another place; fields with
wholly other names are still matched by place. A list is checked for every kind of field. Its floats may be rounded, since 0.1 is exact in no float, but not to infinity.

**Test.** `python.test_conveyor`: `test_no_conversion_alters_an_item`.

**Cost.** Such arrays take a few more passes at each call, and lists a loop in Python: lists of integers for floats take 16 times as long, and lists of times 3 times. Texts and `None` are no longer taken for floats. An array of the conveyor's own dtype pays one comparison.

**Attempt to break it.** Of 54 conversions, tiny floats and 0-d arrays in lists were wrongly refused, lists of `timedelta64` were still altered, and lists of floats were 50 times slower.
All that is mended. A few conversions that did no harm stay refused, such as three bytes into `V8`. A `namedtuple` is still matched by place, as any tuple is.
