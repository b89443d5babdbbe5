# A restore takes the newest commit that is whole

## The problem

A loss may strike at any point of a commit. Survivors must not mix two commits, and must not undo one that any
process saw done. That includes a process which printed "saved" and then died.

## In memory

| Rule | What goes wrong |
|---|---|
| Keep the new commit if its epoch was `done`, and drop it if that `failed` | P6 makes the survivors agree, but not the dead. A process can see `done` and die before anyone else hears. |
| Add a second epoch, and confirm only after that | It is right, but it costs an epoch, and still rests on P6 with its limits. |
| **Keep both, and let the restore take the newest of which every shard is somewhere** | A commit that `failed` may take effect, as with any database. |

The last needs only P3: if the epoch was done anywhere, every copy had arrived. The old commit is dropped on `done`.

Each process tells rank 0 what it holds, and rank 0 tells each what to deal out. That is about 1 MB for each
container at 4,096 processes. Working it out from the old job's shape would need no messages, but a process would
have to follow ranks through every generation, and could not know which copies of an unfinished commit had arrived.

A restore ends with a commit of what it found. Without that, the shards that had just lost one holder would be
gone at the next loss.

If only newcomers are left, nobody knows whether there was a commit. They report the state as gone, and don't
start afresh in silence. Nor do survivors who hold part of a first commit, since it may have been done for the lost.

## On disk

| Layout | What goes wrong |
|---|---|
| One `manifest`, replaced by a rename | A rank 0 that was paused and left behind can put an old one over the survivors' new one. |
| A folder for each commit, which counts if it has a manifest | A manifest that has gone missing looks like a commit that was never finished, so an older one is taken in silence. |
| **A folder for each commit, renamed once all in it is synced** | |

The folder's name has a serial number and a random one, so nobody who was left behind writes into the survivors'
folder. The manifest has the checksum of every shard, which catches a stale file as well as a damaged one.

A damaged commit is an error even if an older one is there. The older one is right but not what was confirmed, and
whether that will do is for a person to say.

## Can the tests fail?

Five errors were planted in the library by hand, one at a time, and `tests/state/` caught each at the first try:
dropping the old commit before the new one is sent, placing copies without regard to nodes, checking only a shard's
size on disk, writing no receipts for a [resumed phase](69-resuming-a-phase.md), and skipping the updates of the lost.

Those tests kill whole jobs, which leaves the page cache alive, so they would not notice a missing `fsync`.
[A simulator does](76-testing-a-commit.md), and it found two.
