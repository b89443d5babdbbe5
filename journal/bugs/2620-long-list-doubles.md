# Bug 2620: a long list of wide elements takes twice its size

**Found by** a model that tested the containers.

**How it shows.** A very long list takes twice its size while it grows, if its elements have over 64 bytes or its key over 32. Appends to other keys in a regular pattern can do the same.
A list of 576 MiB took 1,151 MiB.

**Cause.** `pack_if_long` was called only for items short enough for the buffer, and looked only at each batch's first key.

**Fix.** It is called for all appends, and looks at a key that it draws from the batch. A list with a share p of the appends is seen once in 1/p batches, and takes hundreds of times as many to double.
A test at each append was not chosen, since it is on the path of every update.

**Tests.** `BoundedMemory.ALongListOfWideElementsGrowsInPlace` and `SoDoesOneThatNoBatchBeginsWith`. **Cost:** one hash for each batch.
