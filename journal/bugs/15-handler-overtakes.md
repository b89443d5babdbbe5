# Bug 15: handlers' updates overtook one for which the program waited

**Found by** the review of commit 149963b that made the first list of bugs.

**How it showed.** A process that appended to one list from its loop and from a handler found later appends
before earlier ones, with `done`.

**Cause.** While the program waited for room it ran handlers, and what they sent went straight to the
conveyor, or into overflow memory, which always left first.

**Fix.** The waiting item has a place in that queue, though it takes no room there: behind what was in it, and
ahead of what comes. A handler's item for another target may still pass, unless the waiting one has partly left.

**Tests.** `cluster.Handlers.NoSendOvertakesOneForWhichTheProgramWaits`.
`NoItemOfAnySizeOvertakesOrCutsIntoOneForWhichTheProgramWaits` guards items that have partly left, and passed before too.

**Cost.** While the program waits, handlers' items for the same target take overflow memory. The inline
path of an update is as it was.

**Attempt to break it.** 17 random jobs (3 under ASan; 1 to 3 nodes and hops) mixed the program's and handlers' sends to an array, a mailbox and a byte mailbox.
Nothing was out of order, lost or repeated.
