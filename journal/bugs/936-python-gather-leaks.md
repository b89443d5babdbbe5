# Bug 936: a Python Gather was never freed

**Fixed.** An independent check of the clients found it. A function that made a gather in each round left 7.5 MiB and 10 descriptors each time.

All processes must drop a gather between the same phases, and garbage collectors don't agree, so the `Updates` kept every one. Now, from its fifth gather on, making one also finds by a reduction
which older ones every process has dropped, and destroys those. A `close()` would have left the leak as the default. It costs such a script one conveyor, and one collective for each gather.

Containers and a `State` still live as long as their `Updates`. A second container needs a label of its own, and a `State` keeps it whether or not the script does.

The test is `test_a_gather_is_freed_once_every_process_has_dropped_it` in `tests/python/graphs_test.py`.
