# One way to hold an update

## The problem

An accepted update could wait in ten places, under three interfaces. Each had its own rule for when a chute may close, three places had no count,
and [one lost counts](bugs/860-bundle-overwrites-key.md). Arrivals that could not be applied had three queues, of which one fed the next.

Whatever takes a detour also had to read its records twice: in batches for the handler, and one by one where they were set aside.
With [runs](1830-counts-in-runs.md) that became a hazard. A replayed update must not be taken for the next record of its sender's open run, so replay needed a switch.

## The decision

- **`Holder` is the one interface:** a name, a count of what went in and came out, whether it is pending, and a turn. One function checks every count before a chute closes.
  The combiners, the bins, the sums for a hot owner, the queue of arrivals, the threads' stripes and a table's log are holders.
- **`ArrivalQueue` is the one queue,** for a walk and for a wait in a plain conveyor. It ends in merged entries where the operation allows.
- **A container's batch is always sorted out first.** Only plain updates of the process's own keys are set aside, many to an entry, since no operation asks for their senders.
  So holders need no second path, and what was set aside is applied in batches too, where it was replayed one at a time.

Two places are no holders. Overflow memory is a plain queue whose size is its count, and the chute's own rules for waiting are about it.
A thread's batch belongs to its thread until it is handed over, and `finish()` refuses while one has updates.

## What was not done

| Proposal | Why not |
|---|---|
| Delete the threads' stripes | [They make threaded programs faster](330-threads-apply-side-by-side.md), and the manual promises that. They got a count |
| Remove `overflow_bytes` | It is a documented option |
| Stop searching batches for signals | One search now serves signals and runs. To spare it, every sender of a plain update would have to avoid some amounts, and one that forgot would corrupt a count |
| Hash a key only once | The owner's hash is public, and a table's is secret, so that nobody can choose keys that collide in it. A run's receiver gets the first and must undo it. With AVX-512 that takes 0.3 ns |
