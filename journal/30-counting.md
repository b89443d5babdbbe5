# Counting: super-k-mers into small hash tables

## The problem

The customer sends one 16-byte update for each k-mer. That is simple, but neighbouring k-mers repeat
30 of their 31 bases, and every update misses the cache in a large table. Fast counters send
*super-k-mers* instead: runs of k-mers that share a minimizer. KMC then sorts them, and others hash.
We built all of these.

The input is from `bench/kmer/make-reads`: 1.0 Gbase, 800 million 31-mers, 69 million distinct. The
machine has 32 cores and other users. Each figure is the median of three runs in turn, with the range.

## What travels

| | Wall time, s | CPU, s | Memory, GiB | Commit |
|---|---|---|---|---|
| Updates, on a conveyor, into our own prefetching table | 2.10 (2.08 to 2.66) | 51 | 7.6 | `bcf277c` |
| Updates, through `relay::HashMap` | 2.25 (2.24 to 2.33) | 63 | 3.4 | `--updates` |
| **Super-k-mers** | 0.63 (0.57 to 0.98) | 14 | 1.7 | the default |

As 8 emulated nodes of 4 (one run each), updates put 11.9 GB on the wire and took 2.76 s. Super-k-mers
put 1.28 GB on it and took 0.66 s. Where the network is the limit, that ninefold gap is what counts.

A super-k-mer has a fixed size, two words, so it needs no framing: the first k-mer, up to 20 more
bases (52 for k above 32), a length and a bucket. With 13-mers as minimizers, only a repeat is longer.

We expected the hand-written update loop to beat the library's hash map clearly. It saved a fifth of
the CPU, but hardly any wall time, and its sparser table took twice the memory. So `--updates` is
now a few lines on the public layer.

## Hashing or sorting

Both got the same buckets, of about 50,000 k-mers each. The sort was a radix sort with 11-bit digits,
lowest first. It is in `bcf277c`, under `RELAY_KMER_SORT`, and was removed in `cc970be`.

| Counting step, s | k = 31 | k = 63 |
|---|---|---|
| **Hashing** | 0.27 (0.24 to 0.27) | 0.31 (0.31 to 0.31) |
| Sorting | 0.96 (0.77 to 0.98) | 1.66 (1.57 to 1.71) |

A bucket holds each k-mer 11 times on average. The table touches each copy once, in the cache, while
the sort moves it six times, or twelve at k = 63. A sort that starts from the highest digit would do
better at k = 63, and shallow data would narrow the gap; we tried neither.

## What it costs

Super-k-mers are kept until all input is read, so memory follows the input: 1.7 bytes a base. On
very deep data `--updates` needs less. There is no second pass and no spilling to disk.
