# A link over UCX

Relay's users have InfiniBand, and UCX is how a program without root reaches it. But UCX is made for
MPI, where nobody dies or pauses, memory is plentiful and the network is trusted. We had no RDMA
hardware, so everything here was measured over UCX's TCP transport, on 1.13.1 unless it says 1.18.0.

## Choices

Only the chosen design was built. The others were rejected from UCX's source and interface.

| Question | Chosen | Rejected |
|---|---|---|
| Which interface? | Active messages of one packet each, copied into a ring against credit | Streams and tags: UCX keeps what nobody has asked for, without limit, and a stale tag for ever. Remote writes: a peer that was named lost could still write to our memory |
| How many workers? | One a conveyor | One a process: cheaper on RDMA, but its memory belongs to no conveyor's bound, and it would outlive half-closed endpoints at every regroup |
| The endgame's tree? | On TCP | On UCX, `done` might not leave until its sender next calls Relay |
| Linking? | `dlopen` at first use | `libucs` installs handlers for ILL, SEGV, BUS, FPE and HUP as it loads, in programs that only ever use TCP too |
| Which transports? | `rc` alone, or `tcp` alone by a name of its own | UCX's choice: it listens on every interface, and `uct_tcp_ep_handle_put_req` copies to whatever address a caller gives |
| A fabric that dies alone? | The ends compare counts of messages over TCP, and count only seconds in which both run | UCX's timeouts, which can't tell that from a pause while connecting |

`TcpLink` was split for this: `FramedLink` has the frames and packing, and each link supplies a stream.

## Speed

Three runs of each in turn, as median (range), on 32 cores. Others were using the machine, and the
first row shows how much that mattered: it was measured twice, minutes apart.

| | `tcp` | `ucx-tcp` |
|---|---|---|
| 8 nodes of 4, 10 M updates each, M/s | 410 (399 to 432) | 237 (233 to 246) |
| The same with 30 M each, earlier | 228 (226 to 235) | 147 (143 to 149) |
| 16 nodes of 1, M/s | 560 (541 to 602) | 457 (438 to 499) |
| 8 nodes of 4, hot target, M/s | 339 (269 to 436) | 251 (214 to 255) |
| A lone item, median wait in us | 3.2 (3.1 to 39) | 15 (10 to 30) |
| A conveyor made, used once and destroyed, 6 nodes, ms (one run) | 1.05 | 3.96; 11 on 1.18.0 |

A byte is copied twice more at the receiver and once more at the sender than on `TcpLink`, in packets
of 16 KiB rather than frames of 56. We did not tune that: on this transport it is of no use to anyone.

## Memory

Peak of the fullest process under the hot-target test, from `/proc` and `ss -m`, in KiB, unpacked.

| Nodes of 1 | `tcp` | UCX 1.13.1 | UCX 1.18.0 |
|---|---|---|---|
| 2, smallest buffers | 85 | 760 | 1,184 |
| 17, smallest buffers | 1,135 | 1,432 | 2,490 |
| 12, the default 8 MiB | | 3,028 | 4,026 |

We had guessed 1 MiB for a worker. 1.18.0 takes about 1.1, so the bound counts 1.5. After 600
conveyors a process had as many descriptors as after 20, and 216 KiB more memory (188 over TCP).

## What went wrong

- **Waiting for a paused peer took a whole core.** Before a nap we checked that the worker's descriptor
  was not readable. While UCX's TCP transport waits for an answer to its call, it stays subscribed to
  a writable socket, so the descriptor always is. The sleep tests caught it: 1,990 ms of CPU in 2 s.
  Now an event that eight polls do not clear no longer prevents a nap.
- **The memory test barely filled the link.** Its items are all alike, so a frame packs to almost
  nothing. Over UCX it runs with packing off.
- **UCX renamed its settings** in 1.17, from `SNDBUF` to `TCP_SNDBUF` when set from code.

## Beyond the suite

Once each, by hand: a pause of 180 s with a timeout of 2 s only delayed. Dropping UCX's packets alone
failed the epoch after 15 s. The `fabric.*` tests pass on 1.18.0 too. Both versions accept the four
settings for RDMA by name, which is all that we could check of them.
