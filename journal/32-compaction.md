# Compaction: glue in the buckets, then jump pointers

## The problem

A unitig is a chain of k-mers that lie all over the job, and it may be millions long or a cycle.
No process may hold the graph, and each epoch costs a trip round the whole job.

## Options

*Walking* sends one message along each chain, in one epoch that ends when all is quiet. It is the
least code, but takes as many trips in a row as the longest chain has pieces: thousands here, and
millions for a large genome. We did not build it.

*Pointer jumping* takes log2 of that many epochs, but every piece sends in every epoch. So the number
of pieces matters, and counting has already put neighbouring k-mers into one bucket, where they can be
glued for free.

On 1 Gbase with a minimum count of 3, on 32 cores; medians of three runs in turn:

| Pieces | Number | Rounds of jumping | Compacting, s | Peak memory, GiB |
|---|---|---|---|---|
| Single k-mers | 27,385,923 | 17 | 3.07 | 7.4 |
| **Fragments, glued in their buckets** | 3,170,228 | 13 | 0.43 | 2.1 |

Both wrote the same file. The first row is the same code with the gluing turned off. Cleaning reuses
the jumping on what is left, and needed 9, 4 and 3 rounds, and 0.10 s in all.

bcalm copies a k-mer into both buckets of its ends, and glues the copies later. We send only a notice
that the junction is a border. Every k-mer then stays in one place, and joining fragments is the same
problem as joining unitigs after a round of cleaning.

## Cycles and palindromes

Jumping never ends on a cycle. So each piece also learns the lowest piece that it has passed. A round
in which no chain ends and no lowest piece changes proves that only cycles are left, and that each
knows its lowest piece. They are cut there, and jumped again.

Palindromes need no case of their own in the joining. A junction that is its own reverse complement
has one side, so nothing is joined across it. A palindromic k-mer (k even) docks both ends on one
side of one junction, which looks like a branch. bcalm gives the same unitigs at k = 12 and 32.

## Cleaning

Removing one tip can make another, so a serial cleaner's result depends on its order. Ours judges
every unitig by the graph at the start of the round, under a total order of strength. The strongest
sibling always stays, so two removals can't together cut a path.

The price is that only simple bubbles are popped. On the demo's reads that is enough to get 499,970
of 500,000 bases into one unitig.
