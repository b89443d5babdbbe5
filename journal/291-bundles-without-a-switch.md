# Counts travel in bundles from 64 nodes on

## The problem

The floor is 6.5 bytes for `{k-mer, 1}` at 256 x 16, at default settings. [`Bundling<Add>`](148-counts-in-bundles.md) was a switch, held keys until `finish()`, and did nothing for `try_update`, and so for Python.

## The design

- **There are always at least 4,096 bins,** which cut the homes finer in a smaller job. So every bundle has 32 keys, in fields of whole bytes: 6.28 bytes a key with the tag.
- **Only a stream is collected:** after about 65,000 keys in a phase, and until a second in which the sender neither added 16,000 nor waited for room. Meanwhile a bin that stays unfilled
  while the others fill twice is emptied.
- **Keys below 2^40 start no bundles.** The packer drops their zero bytes, and a hash has none. That showed only when the test of bytes passed without bundles.
- The bundles' epoch now ends beside the map's own, not before it. Bundles as runs of the map's own records would need no second conveyor, but take 6.64 bytes with their tags.

## What was measured

Seconds on 32 threads of Zen 3, with emulated nodes, three runs in turn, all verified. The machines were [not quiet](290-helpers-without-a-switch.md).

| | Alone | In bundles | Bytes an update |
|---|---|---|---|
| 1 x 32 (5916c770, `BUNDLE=1`) | 5.36, 3.07, 3.14 | 6.68, 3.86, 3.92 | |
| 8 x 4 | 17.90, 5.51, 4.33 | 14.02, 6.49, 5.00 | 7.89, and 5.51 |
| 16 x 16 | 3.95, 5.37, 4.90 | 4.79, 5.54, 4.90 | 8.45, and 6.04 |
| 64 x 16, 2.4 million each (f5e7471b) | 5.65, 5.44, 5.16 | 6.37, 6.15, 6.22 | 8.88, and 6.97 |
| ... with the old wrapper (faad6222) | | 8.96, 7.74, 7.10 | 6.62 |
| 256 x 16, 3 million each, once | | 34.3 | **7.41** |

**Over loopback, bundles lose:** by a quarter on one node, and by 14% at 64 x 16 in a short run. So they are off in smaller jobs.
They stay on from 64 nodes, since such a job has a real network, where [raw TCP for the same bytes](221-does-the-new-path-win-on-real-machines.md) takes half of the main job's time. That is a judgement: no real network was timed with them.

**A wrong guess** gave those 6.97 and 7.41: that any stream fills a bin within a second. With 128 processes on a core it takes 1.5, so sweeps by the clock sent many keys alone. Now sweeps go by the number of bundles.
After that, 64 x 2 on three shared cores took 6.32 bytes, with 3 million updates each. **256 x 16 was not run again.**

**Another:** that the encoder waits for the cache. Fetching a full bin, and coding it when the next is full, left its time as it was on a loaded machine. It is kept because it also fetches the bin's owner, which halved the time of the call around it.

## What is left, in order

1. Run `relay run -n 4096 --emulate-nodes 256 relay-bench --kmers 100000 --items 3000000` for the bytes.
2. Time real machines with bundles and without. `is_worth_bundling` is the whole rule. A better one would ask the gateway whether its links are congested.
3. The second conveyor runs an epoch in every phase. A hundred tiny phases at 16 x 16 varied from 0.3 to 7 s with it and without, so its cost is unknown.
4. Bundles that are set aside beside a plain conveyor are not added up, as single updates are.
