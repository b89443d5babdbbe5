# Bug 2504: `update_here` from an iteration stayed invisible after it

**Found by** a model that tested the tables.

**How it showed.** After the loop, reads gave the old values, `erase_if` judged by those, and keys came back after `clear()`.

**Cause.** Such updates wait in the chute's queue, which only a turn or the next `update_here` emptied.

**Fix.** They are now a debt of the `BufferedTable`, as its log is. Every accessor goes through `caught_up()`, which pays both. A walk catches up before it begins, and not after.
To empty the queue as the walk ends was not chosen: an iterator ends its walk in a destructor, and an operation may throw. A read leaves the queue alone if it has only arrivals from others, so those move no entries unexpectedly.

Going through the accessors showed one more fault. An `update_here` inside the `make` of another overtook that one's earlier updates. It now applies those first.

**Tests.** `Accessors.EachSeesUpdatesInPlaceOnceTheirWalkHasEnded`, `SoDoThoseOfListsAndMessages` and `AnUpdateInPlaceKeepsItsOrderInsideAnother`.
**Cost:** a read tests one byte, as before. A single `update_here` takes 719 instructions for 695.
