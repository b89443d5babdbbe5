# Bug 2821: the first read after a walk can move entries under a pointer (open)

**Found by** a model that read the mend of [bug 2504](2504-update-here-after-an-iteration.md).

**How it shows.** A walk calls `update_here()` for new keys, and afterwards keeps a pointer to a value. The next read of the part applies those updates, the table grows, and the pointer dangles. No update lies between the two.

**Cause.** The read must show the updates, and an open-addressed table can't take any number of keys without moving some.

**Ways that were worked out, and not built.**

| Way | Why not |
|---|---|
| Apply them as the walk ends | The pointer then dangles without any read, which breaks more programs. |
| Let that read fill segments beyond their limit | It has room for only a quarter more keys, and an operation that drops an entry moves others. The fault would only be rarer. |
| Keep the new keys in a second table until the next update | Commits, gathers and the buffer read the segments, so `finish()` would have to merge the two. That moves what a `find()` after the walk has returned, which is valid today and far more common. |
| Keep the old memory alive | A read through the pointer would be stale, and a write lost, where no sanitizer sees it. |

**Case.** `tests/known_bugs/memory/read_after_a_walk_moves_entries.sh`.
