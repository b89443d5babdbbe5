# Does a job start, and get through losses, on a thousand real machines?

## The questions

One machine has shown that 1,000 launchers start, and that hosts with dead pairs among 250 namespaces are left out. It can't show
what our large clusters do: beyond 256 machines, the first packet to a peer that has been quiet for half a minute is delayed, by seconds if
many start at once. The [sparse mesh](113-a-sparse-mesh.md) dials most peers only when something is wrong, which is just that case.

1. On 272 machines, the fewest that behave so: do the start, a kill, a drain of five and a destroyed machine work with the sparse mesh, and
   what does each cost? This also tries the series before the large run, which costs six times as much.
2. On 1,000: does the job start within a minute with `--min-nodes 950`, verify a phase at 0.6 of raw TCP, tell a kill within 5 s,
   and finish a resumed phase through a destroyed machine?

No more than 500 machines could be had on the day, so the second question is put to those, with `--min-nodes 475`.
