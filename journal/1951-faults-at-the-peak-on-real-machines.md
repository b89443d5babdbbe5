# What do ordinary faults cost the phase on 256 real machines?

## The questions, written before the runs

1. Resets, a dead path, a drain and a destroyed machine have met the new links, chains and snapshots only between namespaces. Does the resumable count get through each at its peak, and at what cost?
2. Why does a cap on the links make the start five times as slow? Rank 0 sends only 20 MB then, which is a second. Namespaces don't show it.
3. What do a resumable phase's stops cost where some machine is always slow?

These need the job's real width, since the costs are those of its slowest machine.
