# Lists lie in runs, and become vectors only for those who ask

## The problem

An append to `KeyedLists` took 81 to 100 ns in the table alone, where a count took 18 to 20. [Lists grow once](145-lists-grow-once.md) had left the allocator,
and a commit read every list from a place of its own. Programs know lists as `std::vector`, and must keep working.

## The design

The log's lanes are grouped by key into runs that never change. A row is a key, a count and the elements, which is how a commit stores a list.
`list()` and `for_each_list()` read the runs. Whatever gives a vector, or erases, unpacks the part for good.
