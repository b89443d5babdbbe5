# A restore brings large lists back packed

## The problem

A restore put each keyed list into a `std::vector` of its own, although the part had been packed before the loss. In the example pipeline, with 3.3 million lists in a process,
dealing took 1.4 to 1.7 s. The next walk, digest and commit then missed the cache at each list, and the next loss first had to free them all.

## The decision

A part that expects 131,072 keys or more, and whose operation only appends, gathers the rows by lane. Its first use builds one run for each lane.
A row that replaces or erases a list drops that key's earlier rows, so a chain of any kind loads this way.

| Option | Verdict |
|---|---|
| Append each section to the runs as it comes | Only a survivor's own rows come in the order of its lanes. A newcomer would build a thousand tiny runs for each section |
| Have the `State` say when loading has ended | Not needed: every read of a packed part already packs what is pending |
| Fall back to vectors at a replacement | A second path, and a part that was unpacked once would stay slow |
| **Gather by lane, and settle replacements there** | Chosen |

## What was measured

Three processes on a busy machine, one run each. Dealing fell from 1.67 to 0.72 s, to which the first use adds about 0.35 s.
The pipeline with five kills fell from 32 to 23 s. That includes the faster appends and commits that were merged in between.
