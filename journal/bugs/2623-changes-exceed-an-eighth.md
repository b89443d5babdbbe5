# Bug 2623: saved changes of a part of 1 to 8 MiB exceed an eighth

**Found by** a model that tested commits and resumable phases.

**How it shows.** The saved changes of a part of 1 to 8 MiB can take 1 MiB, which is more than the promised eighth.
On 4 nodes, commits held 2.77 times a part of 2.4 MB, where 2.25 are promised.

**Not mended.** The cause comes from reading, and no fix has been tried.
`most_chain_bytes` gives every part 1 MiB of room. It should give that only to parts under that size.

**Case.** `tests/known_bugs/memory/changes_exceed_an_eighth.sh`.
