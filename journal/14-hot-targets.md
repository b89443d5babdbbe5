# A hot target: jams, forwarding and fairness

## The problem

With 4,096 processes on 32 cores and 30% of the traffic for one of them, the hot process took in only
2.5 million items a second (`baseline`), and every core was busy. It should have been the only one.

## Two causes

**Naps that timed out.** Naps first lasted 16 ms at most. A profile was full of scans of empty rings:
4,096 processes waking 60 times a second with cold caches is more than 32 cores can do. The doorbell
already covers everything that Relay waits for, so a blocked process now naps for 100 to 250 ms.

**Trickles.** In a jam each sender pushes a little whenever the hot route frees up. The other 70% of that
little is spread over 15 gateways, each of which woke, spread it over 16 sockets, and so on: by our count
about one wake-up an item. The rule that tells a stream from a conversation took these for conversations.

The signal that works is the process's own refused push. While that goes on, its part-filled windows wait
100 ms, or 16 ms for each process on the core, up to 1 s (aaa37bc). The whole job's rate at 4,096 went from
8 to 20 million updates a second. Those runs were on different machines and of different lengths, so that
is a sign and not a ratio. The price is P8's wait in a jam, which the guarantees state. It has since grown to 64 ms for each
process ([18-packets-and-wake-ups.md](18-packets-and-wake-ups.md)).

## Dozing, which lost

A jammed process could sleep without its doorbell, for a time that grows until each turn finds a given
number of items (fb0edc4, removed in ecd1615). Medians of three, millions of updates a second:

| Case | Without | Aiming at 1,000 or 3,000 items | At 20,000 or 40,000 |
|---|---|---|---|
| 256 x 16 on 32 cores, hot | 20 | 29 | |
| 16 x 16 on 32 cores, hot | 199 | 204 | 227 |
| 16 x 16, uniform | 373 | | 376 |
| 8 real machines x 16, hot | 36.6 | 37.9 | 28.6 |
| The same, uniform | 85.8 | | 88.8 |

No one setting helped on both kinds of machine, and the large gain is only in emulation.

## How much the hot process forwards

On two hops, items cross the network first and are then sorted within the target's node, so the hot
process shares its node's socket work with 15 others. Sorting first would hand it all of it
([01-grid.md](01-grid.md)). On three hops and 8 real machines only half of a node's processes are gateways:
hot traffic ran at 39.9 against 36.6 on two hops, and uniform traffic at 94 against 99. On one hop at
8 x 4 the hot process reads every socket itself, and the rate fell to 0.31 of that on two
([10-sorting-or-handing-over.md](10-sorting-or-handing-over.md)).

Relieving a hot process of its gateway duty while it is hot would change routes within an epoch, and P2
rests on their not changing. That was not built.

## Fairness

Every hop reads its links in turn, starting after the last that moved anything, and a process's own items
come in through a link like anyone's. So no sender can starve. Shares are equal among links, not among
senders: a link that carries many senders gets one turn. `relay-fairness` measures the spread: all push
to one slow target for three seconds. One run each, beside other work:

| Shape | Hops | The least share of the mean | The median | The most |
|---|---|---|---|---|
| 1 x 32 | 1 | 0.99 | 1.00 | 1.03 |
| 8 x 4 | 2 | 0.78 | 1.01 | 1.11 |
| 8 x 4 | 3 | 0.83 | 0.92 | 1.87 |
| 16 x 16 | 3 | 0.83 | 1.01 | 1.08 |
| 64 x 16 | 3 | 0.68 | 1.00 | 1.29 |

Nobody got less than two thirds of an even share, so weighting links by their senders was not built.
