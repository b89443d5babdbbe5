# A handler updates its own parts in place

## The problem

The fast way to count k-mers sends runs that share a minimizer, and expands them at their owner: 218 MB of traffic where single updates take 1,148.
A handler could only call `update()` for each k-mer, which worked out the minimizer again and sent it through the conveyor to the same process.
The alternative was a table of the program's own, which no `State` keeps.

## The decision

`update_here()` gives updates to the path that arrivals take, so they use the table's log, wait for a walk, and are kept by a commit like any others.
A mailbox's handler may take a batch, so that one call of `update_here(make)` has many keys.

| Option | Verdict |
|---|---|
| Have `update()` notice that a key is its own process's | No new call, but it can't spare `placed_by()`, and can't promise that a read sees the update, which a filter needs |
| Gather single calls in a buffer | Every read of `local()` would have to empty it, also through a reference that was taken before |
| **A single call that applies at once, and a form with a function for many** | Chosen |
| Check every key's owner | A minimizer took about as long as the update |
| Check a sample | A misplaced key could be a wrong answer in silence |
| **Check keys until they outnumber the part's entries, and then the part once** | Chosen. It costs at most twice the cheaper of the two, and fails the phase before any commit |

## What was measured

160 million 31-mers with their extensions, on four emulated nodes of one process, on a machine that was busy with other work. All gave the same checksum.

| | Seconds |
|---|---|
| The handler calls `update()` | 14.7 |
| The handler calls `update_here(make)`, with `may_reorder_keys` | 8.8, 8.2 |
| A table of the program's own, filled bin by bin and never kept | 6.1, 5.2 |

So it is 1.5 times the hand-made form, where the floor was 1.4. That form never has more than one bin's table, which stays in the cache.
The check of the whole part takes about a tenth of the time.

## What is left

- Python and C have neither call.
- A later stage can't yet make a new kept container, and a value can't hold a string unless it is an array of characters.
- The threads of one process can't update in place side by side.
