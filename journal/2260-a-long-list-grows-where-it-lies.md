# A long list grows where it lies

## The problem

On 4,096 processes one list gets 0.7% of all appends. With 0.9 GB in it, its owner [was killed for memory](1951-faults-at-the-peak-on-real-machines.md). Four processes on one machine show the same
if 88% of their 128 million appends go to one key: the owner peaks at 3.0 to 3.7 GB. There were five causes.

1. A merge held the old row and the new one.
2. The log may be twice as large as the runs, and the long list counted.
3. A list of which a commit had a part lay in two runs, so each read joined them in a copy.
4. A section of over 1 MiB is not coded, and a row was never cut.
5. In a part with few keys, and once a process has called `finish()`, appends go to a vector, which is there twice whenever it grows.

## The options

| Option | Verdict |
|---|---|
| A long row is a run of its own, which merges skip | It mends the first cause only. A read must still join the rows. Not built |
| A list of blocks | It is no span. Not built |
| Reserve a huge range of addresses for each | It fails under a limit on the address space. Not built |
| Leave the list's first rows in the runs, and copy them | Simpler, but a table of lists just over the threshold would be there twice. Not built |
| Spread the list over all 16 shards of a commit | Its stripe's parity would be a sixteenth. But different processes deal a lost part's shards, and format 5 has no offsets to order them by. Not built |
| **A mapping for each, which `mremap()` widens** | Chosen |

## The design

- When a merge would make a row of 2 MiB, that list leaves all runs of its lane. Its rows stay there, empty, so that keys are counted, found and walked as before.
  The builder then writes that key's elements straight to the mapping. A view that is kept over an append makes the list copy itself once.
- A commit cuts any list of over 512 KiB into a first row and appended rows of 256 KiB, in one shard. Format 5 has always allowed that, and 5192013e reads it. The same cut serves vectors.
  A shard of 32 MiB or more is no longer copied to drop its spare room.
- After each batch that goes to vectors, the table looks at its first key. A vector of 16 MiB has the table packed. A restore does the same.
- A restore moves a lane's rows in steps of 8 MiB, and frees each. So does unpacking a long list into its vector.

## What was measured

`relay-phase --work append` with that hot key, on four threads of a Xeon whose load was far above its cores, so processor time is given. The versions ran in turn, and all verified. The list has 900 MB.

| | 5192013e | Now |
|---|---|---|
| Not kept: the owner's peak, MB | 2,843 | 1,122 |
| Resumable: the peak | 3,568, 2,987, 3,557 | 1,459, 1,475, 1,476 |
| ... what it holds of commits, most of which it has also sent | 946, 949, 958 | 414, 415, 414 |
| ... processor time an update, ns | 92, 95, 86 | 75, 74, 75 |
| Two phases, with a kill and a restore between their commits: the peak | 5,124 | 2,134 |
| A resumable list of 115 MB: the peak, and what is held | 454, 114 | 183, 41 |

The rows with one figure are one run. Directories went from the old version to the new and back, with few keys and with many.

**What it costs elsewhere.** One process that appends 30 million elements to ten lists, and reads those as vectors, takes 1.08 to 1.13 s for 0.91 to 1.03, since they are packed and unpacked.
With one list it takes 0.73 to 0.77 s for 0.77 to 0.90.

## What is left

- A commit is a coded copy beside the list, and a whole commit is made while the last is held. So after a restore there are two.
- The holders of that shard's copies or parity each hold as much as it has, and all of it leaves over its owner's link.
- `Lists<T>`, elements of over 64 bytes, and a part that has been unpacked keep their vectors. A whole commit of a `Lists<T>` stores such a list uncoded.

**A view that was merely alive** made each growth copy the whole list: 6 ms a round for 32 MB, where it had been 2 us. An independent check found it.
Only a copy of the table could write behind the end, so copies are now counted apart from views. A kept view costs a copy only when the room is used up.
