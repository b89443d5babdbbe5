# Many processes read one gzipped file

## The problem

Reads come gzipped, often as one or two files, and a gzip stream can only be read from its start.
With the plain file, counting 1 Gbase took under a second. With the same reads in one `.gz` of
651 MB, it took ten.

## Options

One run each, in turn, on 32 cores:

| | Wall time, s | CPU, s |
|---|---|---|
| One process inflates and parses, and deals blocks of text to the others (`bcf277c`) | 10.6 | 53 |
| **Every process inflates a range, three times** | 1.8 | 47 |

In another pair of runs, KMC 3 took 11.9 s on this file, and the second option 2.0 s.

Dealing moved only the cheap part: zlib alone set the pace. A faster inflater would help by a small
factor and not with more hosts. Debian's ISA-L also has no static library, and libdeflate can't stream.
Asking for bgzip would be the easy way, but it is not what sequencers write.

## How a range is entered

The idea is that of pugz and rapidgzip: guess where a block starts, and inflate without knowing the
32 KiB before it. They do that with decoders of their own. We get the same from plain zlib by
inflating twice with two made-up windows, and comparing (`input/gzip_split.hpp`). That saves us a
decoder, and costs three passes. So a file is split only if it gets at least four processes.

Nothing rests on the guess. A range must end, at a block boundary, on the very bit where the next
was guessed to start, and the first range starts at the top. If any range fails that, the files are
read whole, and a real fault is then reported with its record. The checksums of members that span
ranges are put together with `crc32_combine`, so damage is caught as `gzip -t` would catch it.

## What is left

Windows pass from rank to rank in a chain, one 32 KiB message a step. That is nothing at 256
processes. We have not measured it at 4,096 on one file; the steps could be composed in a tree.
