# Bug 2548: `Paths` took a node from two processes

**Found by** a model that tested leads from the code.

**How it showed.** A chain of 300 nodes gave three paths with 302 steps, and `done`.

**Cause.** Each process checked only its own nodes.

**Fix.** Each node's number goes to the rank that its hash gives, which looks for repeats.

**What failed.** The first version chose the rank by the hash that the index of nodes uses. Each process then filled a third of its table, and the same run took 742 s. The tests' graphs were too small to show that.

**Cost.** Two epochs, and 8 bytes of traffic for each node. Six million nodes in three processes took 1.43, 1.06 and 0.76 s, against 0.77, 0.76 and 0.46 s, in turn on a busy machine.

**Test.** `test_a_node_that_is_added_twice_fails_the_job`.
