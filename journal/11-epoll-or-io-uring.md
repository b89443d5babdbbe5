# epoll or io_uring for the data sockets

## The problem

With epoll a process makes one system call in every `advance` to learn which sockets are ready, and
one more for each frame that it sends or receives. io_uring can do without the first and batch the
rest. Many sites turn it off, so it could only be a second path beside epoll, and has to earn that.

## The options

**epoll**, edge-triggered, with plain `send` and `recv`, is what Relay does.

**io_uring** was built in 8f05691 and removed in bb22b9e, on raw system calls. It falls back to epoll
if the kernel refuses the ring; these machines allowed it, so that was never needed.

- Each link keeps a receive posted, straight into its frame buffer.
- Sends and receives gather, and go to the kernel together at the start and end of an `advance`, or
  when a link has filled both its frames. A link has a second outgoing frame to fill meanwhile.
- The kernel finishes requests only when asked (`DEFER_TASKRUN`), and raises a flag in shared memory
  when there is something to ask for. So an idle look makes no system call.
- The doorbell is a multishot poll, and a nap is one `io_uring_enter`.

## Measurements

Millions of verified updates a second, on an otherwise idle virtual machine with 32 AMD EPYC cores
and emulated nodes. Each round ran the ways of a case in random order, with fresh seeds. Ratios are
of medians, against epoll. The plan chose two hops at 8 x 4.

    RELAY_IO_URING=1 relay run -n 32 --emulate-nodes 8 relay-bench --items 15000000

A process pushed 15 million uniform or 4 million hot items at 8 x 4, and 2 or 0.5 million at 16 x 16.

| Case | Way | Runs | Median | Ratio |
|---|---|---|---|---|
| 8 x 4, 2 hops, uniform | epoll | 794, 865, 753, 841, 730 | 794 |  |
|  | io_uring | 631, 645, 711, 634, 705 | 645 | 0.81 |
| 8 x 4, 3 hops, uniform | epoll | 675, 671, 679, 632, 600 | 671 |  |
|  | io_uring | 548, 542, 560, 561, 576 | 560 | 0.83 |
| 8 x 4, 2 hops, hot | epoll | 395, 356, 330, 380, 354 | 356 |  |
|  | io_uring | 392, 368, 348, 409, 350 | 368 | 1.03 |
| 8 x 4, 3 hops, hot | epoll | 380, 364, 406, 398, 427 | 398 |  |
|  | io_uring | 413, 366, 390, 413, 401 | 401 | 1.01 |
| 16 x 16, 3 hops, uniform | epoll | 488, 499, 484, 468, 466 | 484 |  |
|  | io_uring | 487, 462, 481, 477, 460 | 477 | 0.99 |
| 16 x 16, 3 hops, hot | epoll | 328, 312, 301, 276, 317 | 312 |  |
|  | io_uring | 293, 329, 273, 272, 297 | 293 | 0.94 |

An empty epoch (`--items 0 --epochs 1000`), where less is better:

| Case | Way | Microseconds | Median | Ratio |
|---|---|---|---|---|
| 8 x 4, 2 hops | epoll | 204, 171, 181, 181, 218 | 181 |  |
|  | io_uring | 179, 241, 215, 183, 185 | 185 | 1.02 |

A second sitting, on a fresh machine of the same kind, looked for a case that suits io_uring: pinned
processes, and more sockets to batch over. All are uniform.

| Case | Way | Runs | Median | Ratio |
|---|---|---|---|---|
| 8 x 4, 2 hops, pinned (7 sockets) | epoll | 678, 682, 710, 746, 739 | 710 |  |
|  | io_uring | 641, 574, 648, 681, 685 | 648 | 0.91 |
|  | io_uring, 28 KiB frames | 505, 541, 529, 501, 513 | 513 | 0.72 |
| 8 x 4, 1 hop, pinned (28 sockets) | epoll | 630, 596, 536, 612, 523 | 596 |  |
|  | io_uring | 479, 460, 506, 599, 539 | 506 | 0.85 |
| 16 x 16, 2 hops (15 sockets) | epoll | 347, 338, 337, 335, 344 | 338 |  |
|  | io_uring | 324, 323, 327, 332, 337 | 327 | 0.97 |

## The choice

epoll stays. io_uring is 9 to 19% slower on uniform traffic with a core for each process, and from 6%
slower to 3% faster elsewhere.

A frame holds about 3,400 items, so there are few system calls to save. Why it loses was not profiled.
One guess was that the second outgoing frame crowds the cache. Halving the frames, to give that room
back, made it slower still, though that doubles the sends too. Another is that a link yields one frame
for each batch, where with epoll it yields up to four in a turn.

The second frame would also have to come out of the memory bound, which the trial did not count. And
the kernel holds pointers into a link's buffers, so every link must cancel and wait before it goes.

## Not tried

Zero-copy sends, which loopback copies anyway; registered descriptors; multishot receives, whose
buffers split frames; and a kernel polling thread, which needs a core to spare. Nothing was run on a
real network, or under faults.
