# Three checks of commits are always on

| Check | Where | The planted error |
|---|---|---|
| A restore gives what was committed | Each piece records its container's entries and digest, summed over the job. Whatever deals a chain out compares them, before it commits or frees anything | `PlantedErrors` in `state.halves`: a part that drops what it is dealt |
| A commit saves all that has changed | A container in which the comparison finds nothing must have the digest of its last piece | The same: a comparison that never finds anything |
| Each slice is in the state once | Each process adds up a hash of the slices that it makes. At every stop, that and the sum in the commit must equal the sum over the finished ranges | `sim.state.catches_slice-twice` and `slice-never` |

A slice's hash is the difference of two hashes, so a range costs no more than a slice. The sum travels in the manifest and not as an update, which would add a piece to every commit. The first check ties the containers to that manifest.

Values that may have padding, such as those with a `layout_version`, are checked only by their number. A copy need not keep padding, and a false alarm would make a good commit useless.
The digests are in the files, so their hash is now part of the format. `half-6.tar.gz` guards it.

## What they cost

The tally costs nothing that shows. The digest is one more pass over each container in a commit. A restore from memory made that pass already, and adds one small epoch.
These are medians of `relay-updates-cost --part commits --items 2000000` on four emulated nodes, three times in turn, on four cores of a machine with a load of 200. So they are rough.

| Seconds | Before | Now |
|---|---|---|
| An array's commit | 0.28 to 0.31 | 0.38 to 0.47 |
| A hash map's | 0.42 to 0.57 | 0.49 to 0.79 |
| That of packed lists with next to no change | 0.002 to 0.009 | 0.045 to 0.060 |
| A hash map's restore | 0.22 to 0.36 | 0.23 to 0.33 |

So over loopback a commit takes a quarter to a third longer. Between machines the links bound it, and the share is less. To keep the digest up as updates are applied would tax every update, and miss writes through `local()`.
