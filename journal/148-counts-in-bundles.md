# Counts travel in bundles

## The problem

`{k-mer, 1}` takes 9 bytes between nodes at 256 x 16: a word and a tag. The floor is 6.5.

**A wrong guess:** that [the shortened hash](141-keys-partitions-and-owners.md) gets there. Its 52 bits are 6.5 bytes *before* the tag, which the far gateway needs.

| Option | Bytes, by arithmetic | Why not, or why |
|---|---|---|
| The shortened hash as the key | 8 | The packer drops whole bytes, and only if that saves an eighth, so it would stay 9. |
| ... packed by bits | 7.5 | The tag. |
| A stream of bits for each owner, in today's records | 6.9 to 7.3 | A tag for every word or two, and no room for other amounts. |
| The gateway sorts a frame by tag, and sends lengths of runs | Just over 6.5 | Puts back the sort that lanes removed. |
| **The sender collects 32 hashes of one home, and sends them as one item** | **6.28** | One tag for 32. Their order is free, so sorting by five bits turns those into two. |

Only the last was built, as `Bundling<Add>`. A bundle has 200 bytes and a conveyor of its own. Other amounts, and what is left in the bins at the end, go as ordinary updates.
That is 16 keys a home, or 0.08% of a phase of 80 million among 4,096 processes. Every hop sorts one item for 32.

## What was measured

On three cores of a shared Intel machine, all verified. Bytes are all that sockets were given, over all updates.

| | `Add` | `Bundling<Add>` |
|---|---|---|
| 16 x 4 on three hops, bytes | 8.45 | 6.74 |
| ... seconds, one run | 1.74 | 1.93 |
| 3 x 1, seconds | 0.67, 0.64, 0.81 | 1.04, 0.90, 0.94 |

Among 64 processes a bundle holds 28 keys, and 15 of 16 leave their node, so the arithmetic gives 6.73. In a profile on one node, encoding took 16% and decoding 7%.

So it is off by default: it costs time unless the network is the limit, takes a second conveyor, and `progress()` does not deliver what waits in a bin.

## What is left, in order

1. Run `relay-bench --kmers --bundle` at 256 x 16, and on capped links.
2. For the goal of 5.3, bundles of 256 would save 3 bits, and a hash of just a k-mer's 62 bits 2 more. That is 5.5, with 8 MiB of bins and another owner rule.
3. One wrapper that both spreads and bundles, and keys of two words.

Trap: bins are by home and not by owner, since after a loss an owner's hashes no longer lie together.
