# The first name to read an unnamed commit takes it

## The problem

The option `subfolder` lets a named `Checkpoints` go on from a commit that was made without a name. Only its next commit recorded the name. So a program that had no phase left,
or was killed before that commit, left the folder to the next name too, and two samples could report one sample's counts ([1791](1791-what-healing-links-and-plain-rules-leave.md)).

## The rule

Rank 0 records the name after it has the claim and has checked the types, and before anybody reads a shard. The record is the folder `taken-by` inside the commit's, which is synced and then renamed into place.
A rename onto a folder that has a file fails, so of two jobs only one succeeds, however long either is paused. From then on the commit counts as one of that name, and the existing check refuses all others.

| Option | Why not |
|---|---|
| Write the manifest again with the name | A commit of an earlier format would have to become one of this, just by being read |
| A record beside the commits | A backup copies only the commit's folder, and would lose it |
| Let a read-only directory open without a record | Two names could still report the same counts. It is refused, and a copy opens |

`test_it_belongs_to_the_first_name_that_reads_it_even_if_that_commits_nothing` failed before. The first name is still the user's word.
