# Flow control: refuse, never wait, and sleep only when stuck

## The problem

Three things pull against each other. Memory must be bounded whatever the traffic (P9). Nothing may
deadlock when every buffer is full (P7). And sixteen processes may share a core with the network's own
work, so a process that spins steals from the one it is waiting for.

## Backpressure

There are no credits and no queues that grow. A full link gives no room, so `push` refuses or the
forwarder stops reading, and the pressure travels back to the senders. Each hop owns its links, so a
wait always points to the next hop, and at the end to `pull`.

A hop that stays in one process still goes through a private ring. Skipping it would save a copy for
one item in 16. But then a process's own pushes would compete with forwarded items for the same
window, and either could starve the other. As it is, all the inputs of a hop take turns.

A forwarder that meets a full link stops at that item, although the ones behind it may be bound for
idle links. Under a hot target the whole job therefore slows to the hot process's pace. It would in
any case, since the phase lasts as long as that process takes.

## The kernel's share

Socket buffers are most of the bound, and Linux's limits are soft: it checks before it takes on a
segment, not after. The bound therefore counts one segment more for each direction
(`src/link/footprint.hpp`). Measured from outside with 4,096 processes and a 30% hot target, the
fullest process used 4.3 MB in all, its own data included, against a bound of 8.2 MB.

## When a part-filled buffer leaves

A lone item must leave at once (P8), but at 256 x 16 on a slow network one link gets about 270 KB/s, so
a frame takes 100 ms to fill. No single timer suits both.

| Option | Why not |
|---|---|
| Flush whenever the process is about to sleep | On a shared core it sleeps all the time, with every window part-filled. |
| Wait longer on a link that has recently sent a full frame | A link that is flushed early never fills a frame, so it never qualifies. |
| Wait longer above some rate in bytes a second | A fast ping-pong passes any such rate, and then stalls. |
| **Wait longer if a single advance took in 2 KiB or more** | |

These were weighed on paper. Batch size tells a stream from a conversation, which rate does not. The
rule is all in `src/porter/flush_timer.cpp`. [14-hot-targets.md](14-hot-targets.md) tells where it fell short.

## Sleeping

One doorbell serves all of a process's conveyors: a flag in shared memory that neighbours check, an
`eventfd` that they ring if it is set, and the sockets, in one `epoll`. A futex is cheaper, but can't
wait for sockets too. The poller is edge-triggered, so data that waits for a stalled conveyor keeps
nobody awake.

The hard part is that `advance` can't see its caller. A nap on one conveyor must not delay another in
the same loop, nor a computation between calls. So the doorbell is armed one whole turn of the loop
before the nap, and a caller that stays away for more than some microseconds never naps. A loop that
does a few nanoseconds of its own work in each turn and hardly ever pushes can't be told from an idle
one. It must turn naps off.
