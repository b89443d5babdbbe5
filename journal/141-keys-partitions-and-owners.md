# Keys have fixed homes, and only partitions move

## The problem

Three things need a say in who owns a key, and each could have brought its own function:

- **Fewer bytes on the wire.** An owner knows the bits of a key's hash that chose it, so those need not travel. That takes a hash that can be undone, and an owner whose hashes lie together.
- **A loss should move only what was lost**, and a slow host should get less. Today's owner is `hash * ranks`, so with one rank fewer every boundary shifts.
- **A program's own choice**, as by minimizer.

It must balance from 1 to 128,000 processes. Whole commits don't depend on owners, but half a resumable phase does ([94](94-every-format-opens.md)).

## The options

All were judged on paper; none but the last was built.

| Option | Why not, or why |
|---|---|
| A fixed number of partitions, a power of two, with a table of owners | 128,000 processes need 2^22 to be within 3%: a table of 16 MiB, and a cache miss in every push, also in a job that never lost anything. Fewer don't balance: with 2^16, half of those processes own nothing. And it changes today's owners. |
| Jump consistent hashing | A loop of about ln(ranks) steps for each key, only the last rank can leave, and an owner's hashes don't lie together. |
| Rendezvous hashing, or a ring with virtual nodes | A pass over all ranks, or a search, for each key. A ring with 100 points a rank is uneven by 10%. |
| Hash again if the first owner is lost | No table, but no weights and no newcomers, a step for each loss, and the lost keys go to all ranks in tiny messages. |
| **Homes cut into partitions, and a table only of what has moved** | Below. |

## The design

`PartitionMap` cuts the hashes into one equal range, a *home*, for each rank of the first job, and each home into 64 partitions.

    partition = (hash >> 32) * (homes << bits) >> 32        home = partition >> bits

- **A fresh map is today's rule**, bit for bit, since the ranges nest. So it needs no table, it is even for any number of ranks (to one part in 33,000 at 128,000), and an empty `owner_rule` already describes it. No stored byte changes.
- **A change** is `rebalanced(members)`, which takes each new rank's previous rank and a weight. Everyone gets its share to within one partition, and gives up only what that takes. So after a loss no survivor's key moves, a replacement takes just what was lost,
  and a lost process goes to 64 others all over the job, which grow by 1.6%. The table has 4 bytes a home, and 256 more for each home that is shared: 500 KiB after one loss among 128,000.
- **A job that grows** halves all partitions until there are 32 a rank. That moves no key, again because the ranges nest.
- **On the wire**, `hash_key(key) - first_hash_of(home)` has floor(log2(homes)) bits fewer, and `word_with_hash` gives the key back. `hash_key` was one-to-one on a word all along. Subtracting the *receiver's* first home is right for every key,
  since it wraps; the keys of adopted partitions are then wide, and the packer already handles rare exceptions.
- **A program's choice** is the same map on `hash_key(minimizer)`. So it keeps its keys together through a loss. It gives up the shorter keys.

## What is left, in order

`HashMap` uses `range_of`, which is the fresh map. Nothing calls `rebalanced` or `word_with_hash` yet, apart from their tests.

1. Send the shortened hash in place of a one-word key: `place_of` gives it as `local_key`, and `key_of` undoes it. Among 4,096 processes that leaves 52 bits, which is 6.5 bytes only if the packer narrows by bits and a record has no tag.
   A 62-bit k-mer would need 50, but only under a hash of 62 bits, which is another owner rule.
2. Let a `State` own the map, and hand it to its hash maps before it deals. Every process, newcomers too, must get the same map, so it travels with the restore's plan.
3. Write the map into `Attempt::owner_rule` unless it is fresh, check it in `is_sound`, and have `Skips` use that map. A whole commit needs nothing.

Traps: `rebalanced` takes 4 bytes a partition while it runs, which is 31 MiB at 128,000 processes, so one process should compute it and send the result. A job that grew a hundredfold shares every home, and has a table of that size.
And `hash_key` must not change, since half-finished phases on disk depend on it; `AFreshMapHasTheOwnersOfEveryStoredFormat` spells it out.
