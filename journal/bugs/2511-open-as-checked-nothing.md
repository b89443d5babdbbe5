# Bug 2511: `open_as` checked nothing for an `optional` or a `variant`

**Found by** a model that tested the operator's tools.

**How it showed.** A map of 1,000 optionals, opened without `key_dtype`, gave 2,000 entries with made-up keys.

**Cause.** The description has no size for such a value, and without it the whole check was skipped.

**Fix.** The kind of container, lists and the key's size are always compared. The value's size is worked out from its members. Of a struct among those the alignment is not recorded, so any size passes that one would give.

**Tests.** `OfACppProgram.test_what_has_no_dtype_is_refused` and `Sizes` in `tests/python/results_test.py`. **Cost:** none.
