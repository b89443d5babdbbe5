# Bug 471: Python still altered some lists as it converted them

**Mended** since this was written, by [Python's rules for arguments](../97-python-takes-rules-not-guesses.md).

**Found by** a tester of the clients.

**How it showed.** A named tuple with its fields in another order arrived swapped. `[1, 2]` for records of two fields became `(1, 1)` and `(2, 2)`, and `[5]` filled a field of three. A count over 2^63 became a negative time. The same as arrays were refused.

**Cause.** A list was checked after NumPy had stretched it, and had matched tuples by place.

**Fix.** Each is now refused before that. A single number may still fill a field that is an array.

**Test.** New cases in `python.test_conveyor`.

**Cost.** A script that gave one number for a whole record, such as 0, must give a tuple.

**Attempt to break it.** An array or a range that was too short, a short list of records, and a number for a nested record were still stretched. Those are refused now too.
Two lossless oddities are refused as well: numbers for a union dtype, and a flat list for a field of shape `(1, 3)`. A list of named tuples takes about 1.8 times as long to convert.

A second tester had 33,357 well-formed lists pass unaltered. An array of integers for a field that holds several records is still stretched, which was not mended.

**Left to try.** To refuse a plain array where a field holds records. `known_bugs.471-integers_for_a_field_of_records` shows it.
