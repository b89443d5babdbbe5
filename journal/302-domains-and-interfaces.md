# How are a fat node's NUMA domains and interfaces dealt out?

## The problem

`relay run` pinned process `i` to the `i`th allowed core. Where Linux numbers cores across the sockets, each group of the grid then spans both,
and half of its writes into pools are remote. With 128 processes on 256 hardware threads it bound nothing. And all of a node's processes
listened on one interface. All of this was read from the code.

**No speed was measured here.** The machine has one NUMA domain and no real second interface. What is tested is where processes and bytes go.

## Domains

Each domain gets consecutive ranks, in proportion to its allowed cores, since the planner cuts a node into groups of consecutive ranks.
At 1,000 x 128 a group has 64, which is one socket of two. A process allocates its own pools after it is bound, so they are local without a memory policy.

| Option | Verdict |
|---|---|
| Link to hwloc if the build finds it | Chosen. `HWLOC_SYNTHETIC` tests the whole path. |
| libnuma | It knows nothing of hardware threads, and can't be given a made-up machine for a test. |
| Load hwloc, only where the kernel lists several domains | Built first (ab9d4193), so that hosts would not need the library. Dropped: it took more than twice the code, and fell back quietly. |
| Pin to single cores whenever there are several domains | No: pinning lost 27% beside other work ([13](13-buffers-and-waiting.md)). |
| Bind to the whole domain | Chosen, if one launcher has at least half as many processes as cores, and each domain gets an exact share. With fewer, a process may have threads for the whole node. |

## Interfaces

`RELAY_INTERFACE=ib0+ib1` names several. A comma already meant "the first that exists", and still does. A process takes one of those in its own
domain, or any if its domain has none, in turn by launch rank. It listens there, and the caller's routing table does the rest, so no data path changed.
Striping one link over several interfaces would need reordering, and a fat node has thousands of links to spread anyway.

Between two namespaces with two veth pairs, 2 x 4 put over 0.9 of an even share on each pair, both ways. With the second pair cut during
`relay-bench --recover` at a timeout of 3 s, the first generation failed as a broken link, the second named one host, and the other verified the phase.
So a second interface adds bandwidth, and no redundancy.

Dealing in turn would have given the packed roster one run for each rank, with the host's name in each. A run now lists its node's addresses, and a seat has an index.

## What is left

1. Measure both on a real machine of two sockets, against `--no-pin`.
2. The callee's interface decides the caller's, which may be in the caller's other domain. The grid could pair gateways of like domains.
3. Interfaces in one subnet all send through the first, unless the site routes by source. Callers don't bind their source address.
4. The planner does not know the domains, so a group may straddle two.
