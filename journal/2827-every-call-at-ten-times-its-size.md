# Which calls of the containers slow as their input grows?

Each call was timed in one process at 1 and at 10 million keys, elements or members. Lists have two to four elements, but for the one long list. The rows of containers are for 20 and 200 of them.
The figures are nanoseconds of the thread's processor time for each key or step. They are single runs on a crowded machine, so a factor of two means nothing. Two calls with a comma take turns.

| C++ | Before, 1 | Before, 10 | After, 1 | After, 10 |
|---|---|---|---|---|
| map add | 142 | 88 | 255 | 117 |
| map find | 132 | 171 | 133 | 188 |
| map add, size | 188 | 703 | 99 | 221 |
| map update_here, find | 571 | 788 | 476 | 695 |
| map iterate | 9 | 6 | 8 | 6 |
| map reserve again | 264 | 1,869 | not timed | not timed |
| map copy | 11 | 36 | 8 | 9 |
| map walk that adds | 70 | 83 | 74 | 43 |
| gather | 130 | 183 | 110 | 192 |
| gather of one a phase | 5,812 | 6,506 | 6,382 | 4,485 |
| phase of one add | 3,159 | 3,492 | 3,412 | 2,334 |
| map erase | 372 | 577 | 505 | 666 |
| map erase_if | 12 | 9 | 14 | 10 |
| map erase begin() | 21,459 | 17,840 | not timed | not timed |
| map drain a 20th by begin() | 115,269 | 686,406 | not timed | not timed |
| placed_by: update_here | 581 | 357 | 477 | 277 |
| placed_by: update_here, erase | 930 | 2,094 | 1,128 | 1,623 |
| set insert | 87 | 35 | 74 | 44 |
| set erase | 66 | 88 | 59 | 103 |
| lists append | 137 | 94 | 68 | 113 |
| lists list() | 826 | 990 | 748 | 951 |
| lists for_each_list | 15 | 14 | 14 | 13 |
| lists update_here, contains | 27,558 | 30,711 | 6,317 | 3,225 |
| lists update_here, size | 28,080 | 28,631 | 5,749 | 3,843 |
| lists unpack | 891 | 522 | 1,010 | 618 |
| one list append | 18 | 17 | 20 | 24 |
| one list update_here, list() | 109 | 27,907 | 112 | 4,744 |
| gather one list | 74 | 85 | 81 | 93 |
| Lists append | 75 | 65 | 69 | 97 |
| Lists append, find | 904 | 1,042 | 548 | 1,268 |
| array add | 23 | 35 | 36 | 27 |
| messages | 855 | 1,246 | 936 | 1,023 |
| messages in a walk | 408 | 366 | 349 | 395 |
| sets join in a chain | 680 | 632 | 521 | 639 |
| handler's call near its cap | 131 | 129 | 118 | 130 |
| containers: make | 475,620 | 291,985 | 279,316 | 330,578 |
| containers: a phase, each | 4,482 | 14,688 | not timed | not timed |
| Results: map | 171 | 183 | 364 | 350 |
| Results: lists | 212 | 166 | 206 | 310 |
| Results: one list | 19 | 51 | 36 | 49 |

The gaps were in `size()`, `reserve()`, `begin()`, the number of containers, and reads between appends to packed lists. [Bug 2826](bugs/2826-calls-that-slow-with-the-table.md) has the mends. Those of the rows that were not timed again rest on reading.
`begin()` still searches one segment, which takes up to about 10 µs. The one list's gap is a step and no slope: at 16 MiB its part packs itself.

Python was timed only after the first of those mends, and showed no gap.

| Python | 1 | 10 |
|---|---|---|
| HashMap.add | 1,055 | 479 |
| HashMap.add of one key | 36,164 | 28,443 |
| HashMap.add of a list | 448 | 339 |
| HashMap.local_entries | 149 | 134 |
| Gather | 900 | 1,178 |
| Gather.ask of one key | 18,485 | 17,699 |
| HashMap.erase | 899 | 1,350 |
| HashMap.add of texts | 4,481 | 3,913 |
| its local_entries | 272 | 312 |
| HashMap.add of records | 1,714 | 1,031 |
| Array.add | 247 | 359 |
| Array.add of one, local | 67,824 | 55,618 |
| KeyedLists.append | 496 | 373 |
| KeyedLists.local_entries | 529 | 580 |
| Gather of lists | 3,056 | 4,676 |
| Lists.append | 233 | 243 |
| Lists.local_entries | 226 | 236 |
| Results: map | 232 | 260 |
| Results: texts | 147 | 59 |
| Results: array | 39 | 52 |
| Results: keyed lists | 305 | 237 |
| Results: lists | 72 | 55 |

Thread handles, combiners, Python's `erase_local` and `owners`, and a commit's number of files were not timed.

## What the mends cost an update

Callgrind counted 4 million adds to a hash map in one process. With 1,000 keys an add took 140.5 instructions before and 139.9 after. With each key new, it took 255.7 and 257.3.
