# Bug 471: Python still altered some lists as it converted them

**Found by** a tester of the clients.

**How it showed.** A named tuple with its fields in another order arrived swapped. `[1, 2]` for records of two fields became `(1, 1)` and `(2, 2)`, and `[5]` filled a field of three. A count over 2^63 became a negative time. The same as arrays were refused.

**Cause.** A list was checked after NumPy had stretched it, and had matched tuples by place.

**Fix.** Each is now refused before that. A single number may still fill a field that is an array.

**Test.** New cases in `python.test_conveyor`.

**Cost.** A script that gave one number for a whole record, such as 0, must give a tuple.
