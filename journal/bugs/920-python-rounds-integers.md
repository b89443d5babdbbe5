# Bug 920: Python rounded 64-bit integers to floats

**Fixed.** An independent check of the clients found it. `all_gather([(kmer, count)])` returned floats if one integer was at least 2^63 and
another was not, so a k-mer lost its last bases. Containers of floats rounded integers in `append`, `assign`, `min` and `max`.

NumPy gives all members of a list one dtype. `as_array` undid that only for a flat list of integers, and `exact_values` checked nothing for floats.
Now one function compares the members, at every depth, with what NumPy made of them. Integers alone get an integer dtype, and any member that would change is refused.
That also covers texts (`[1, "a"]`, `[b"a\0"]`), ranges, lists of arrays, and masked arrays within lists.

Reductions had two faults of the same kind. Shapes were not compared, so (2, 3) and (3, 2) were added up; the shape is now part of the call's signature.
And a Python integer took its sign from its value, so 7 in one rank and 2^63 + 5 in another failed the job. Now one byte travels with the numbers, and says
whether any rank needs them signed, or unsigned. If both, the call raises `MisuseError`. Reducing in 128 bits was not chosen, since it doubles every array.

The first fix let a prefix sum see only the lower ranks' signs, so that a second check got 2^64 - 5 for -5. A prefix sum of integers now takes a second collective, for the signs.
That check also found that a time in nanoseconds came back as a bare number. It now stays NumPy's.

It costs a pass in Python over lists that become floats or texts. Arrays are passed as before.

The tests are three in `tests/python/collectives_test.py`, and `test_containers_of_floats_round_an_integer_only_in_a_sum` in `graphs_test.py`.
