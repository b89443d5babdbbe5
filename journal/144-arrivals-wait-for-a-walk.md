# Arrivals wait for the end of a walk

## The problem

A walk that told its neighbours to update the same map passed with 200,000 keys and failed with 400,000, since only then did a send have to wait and serve arrivals.

## The options

| Option | Why not, or why |
|---|---|
| Don't pull during a walk | If all processes walk, all buffers fill, and nobody pulls. |
| Apply updates of existing keys, and hold only insertions | Less memory, but what a walk sees depends on timing, and an erase would have to hold all later updates of its key. |
| The chute's own setting aside | It replays one item a call, without prefetching, and its allowance makes senders wait, which is the first option again. |
| **The container holds whole batches** | A walk sees the part as it was. Batches go through the usual path later, the count's log and a resumable phase's tallies too. |

Only the last was built. The chute no longer knows of walks, so sends inside one take the fast path, and receiving costs one test a batch.

**An iterator is a walk.** Otherwise a range-for that sends would corrupt memory only when large, which is the fault that this set out to end. It holds a share of a token, so it may outlive its part, and lets go at the end.
The price is that a forgotten iterator, say from `max_element`, fails the next phase that updates its part. The message names iterators.

## What is left

- Nothing slows the senders to a slow walker. Beyond 64 MiB its arrivals go to a scratch file, and `Updates::backlog_bytes()` does not count them. No test holds that many.
- A handler's `local().erase()` throws if it happens to run during a walk. It could wait instead.

Traps: a puller must pull in every call, since the chute replays what it has set aside by lending one record to one call. And what is held is applied in the next turn, not in the walk's destructor, where an operation could neither throw nor be known as a handler.
