# Bug 1063: `convey_new_tensor` exited on items of 1 MB

Found by an independent check of `convey.h`. That constructor has no argument for memory, and only a bound that the program had given was doubled. Now the default one is too, unless `RELAY_MEMORY_BYTES` is set.

The test is `the_default_bound_grows_for_large_items`.

A `max_bytes` that had to be passed is now reported once by rank 0, unless the conveyor is quiet.
