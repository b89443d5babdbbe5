# Sorting at every hop, or handing blocks to the gateway

## The problem

On three hops an item is sorted three times: by its sender, by the gateway that sends it across, and
by the gateway that receives it. The middle sort could go. Is that worth a second data path?

## The options

**Sorting** is what Relay does. A sender has one ring for each gateway on its node, and the gateway
copies each item into the frame for its target's node.

**Handing over** was built in 6cb280d and removed in 8bf4b73. The sender has one *lane* for each target
node: a small ring, whose items already have the tag that they need on the wire. The gateway gathers
what its node's lanes hold, checksums it in place, and sends it with one `sendmsg`. The receiver is
unchanged. The lanes to a gateway share the memory of the ring that they replace, so they shrink as
the job grows. It works on equal nodes only.

| Shape | A ring | Lanes in a process | A lane |
|---|---|---|---|
| 8 x 4 | 256 KiB | 8 | 128 KiB |
| 16 x 16 | 200 KiB | 16 | 200 KiB |
| 64 x 16 | 112 KiB | 64 | 28 KiB |
| 256 x 16 (planned, not run) | 36 KiB | 256 | 2.25 KiB, or 4.4 with the outgoing frames' memory too |

**Sorting once** was not built with gateways. It needs a buffer for each target process: at 4,096
processes that is 2 KiB each if the whole 8 MiB went to them. Its nearest relative is one hop, which
sorts once and forwards nothing, and that was measured.

## Measurements

Millions of verified updates a second, on an otherwise idle virtual machine with 32 AMD EPYC cores
and emulated nodes. Each round ran the ways of a case in random order, with fresh seeds. Ratios are
of medians, against the first line of the case. Three hops unless it says otherwise.

    RELAY_HANDOVER=1 relay run -n 256 --emulate-nodes 16 relay-bench --hops 3 --items 2000000

A process pushed 15, 2 and 0.6 million uniform items on the three shapes, and 4, 0.5 and 0.15 million
hot ones.

| Case | Way | Runs | Median | Ratio |
|---|---|---|---|---|
| 8 x 4, uniform | sorting | 611, 680, 654, 631, 643 | 643 |  |
|  | handing over | 680, 782, 674, 669, 687 | 680 | 1.06 |
|  | two hops (the plan's choice) | 772, 750, 757, 799, 787 | 772 | 1.20 |
|  | one hop | 604, 623, 649, 704, 578 | 623 | 0.97 |
| 8 x 4, hot | sorting | 386, 382, 331, 348, 367 | 367 |  |
|  | handing over | 411, 401, 392, 385, 422 | 401 | 1.09 |
|  | two hops (the plan's choice) | 346, 339, 350, 363, 337 | 346 | 0.94 |
|  | one hop | 106, 110, 112, 112, 117 | 112 | 0.31 |
| 16 x 16, uniform | sorting | 478, 485, 460, 477, 447 | 477 |  |
|  | handing over | 484, 525, 494, 525, 507 | 507 | 1.06 |
| 16 x 16, hot | sorting | 288, 314, 307, 322, 324 | 314 |  |
|  | handing over | 310, 326, 395, 334, 339 | 334 | 1.06 |

A second sitting, on a fresh machine of the same kind:

| Case | Way | Runs | Median | Ratio |
|---|---|---|---|---|
| 16 x 16, uniform | sorting | 455, 408, 428, 443, 457 | 443 |  |
|  | handing over | 447, 460, 420, 456, 455 | 455 | 1.03 |
|  | two hops | 356, 330, 346, 340, 360 | 346 | 0.78 |
| 64 x 16, uniform | sorting | 343, 346, 385, 388, 384 | 384 |  |
|  | handing over | 377, 366, 370, 380, 371 | 371 | 0.97 |
| 64 x 16, hot | sorting | 186, 175, 197, 199, 193 | 193 |  |
|  | handing over | 160, 167, 158, 176, 166 | 166 | 0.86 |
| 64 x 16, uniform, small buffers | sorting | 240, 254, 250, 262, 246 | 250 |  |
|  | handing over | 191, 191, 193, 195, 188 | 191 | 0.76 |

The last case stands in for the target. It has the buffers of 256 x 16 (`RELAY_RING_BYTES=36352`,
`RELAY_FRAME_BYTES=34816`, `RELAY_SOCKET_BYTES=104448`) and lanes of one page (`RELAY_LANE_BYTES=4096`).
It has 64 lanes and not 256, so it leaves out what four times as many open windows do to the cache.

## The choice

Sorting stays. Handing over gains 3 to 9% while lanes are large, and loses 3 to 14% at 64 nodes, and
a quarter with the lanes that the target's memory allows. Where it gains most, at 8 x 4, two hops
are faster still on uniform traffic. It also took 500 lines without ragged nodes, and its frames
can't be packed, since packing rewrites them.

The likely reasons, which were not profiled: the gateway still reads every byte for the checksum and
the kernel still copies it, so only a table look-up and one copy are saved. And a sender stops when
any one lane is full. A lane of one page holds 210 items, in blocks of 52.

## Limits of this result

All nodes shared one machine, with up to 32 processes a core, which is hard on small buffers. On a
core each, handing over may lose less. Where the network is the limit neither way can gain: both put
the same records on the wire. The gateway's rule (send at a full frame, at a half-full lane, or by the
usual flush timer) was not tuned, and the trial was never run under faults.
