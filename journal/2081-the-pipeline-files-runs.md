# The example pipeline files runs, and counts them list by list

## The problem

A new user's pipeline sent one update for each k-mer, twice: to count it, and to offer its read's number. Its table held 32 million k-mers, of which 22 million were errors.
Its contigs were walks, one message a step, so the longest took 320,000 round trips.

## The decision

`examples/assembly/` appends runs of k-mers to their minimizer's list, which a `State` keeps. The later stages read those lists, so nothing is sent again and no error enters a large table.
Contigs come from `Paths`, which joins a process's own nodes first and gives the rest to `relay-kmer`'s list contraction.

| Option for `Paths` | Verdict |
|---|---|
| Publish the contraction as it is, with ends named by rank and index | Each user would write the matching of ends and the local joining, which are most of the work |
| Publish `compact()`, on segments of DNA | Its edges are all overlaps, so counted extensions would have no effect |
| An edge has a number, which both ends give | A third end with that number would give an answer that depends on the job's size |
| **A node names its neighbours, and two that name each other are joined** | Chosen |
