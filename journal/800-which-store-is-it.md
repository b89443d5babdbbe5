# Which store is a restore of, and what does a newcomer know?

Independent checks showed restores that brought the commit of another `Checkpoints` or of an old disk, and healthy jobs
that were aborted once their first processes had gone (bugs 800, 801 and 803). The rules of entry 273 had one counter in a
process for three facts: whether it was new, whether its disk was proved, and which store it had.

## Catching up

A generation that admits anyone begins with a hand-over in which nobody need leave. Newcomers get each store's lineage,
confirmed phase, claims and missing copies. The roster says so, because newcomers can't know whether the job has a `Checkpoints`.

| Option | Why not |
|---|---|
| An exchange in every regroup | Programs without a `State` would pay for it. |
| Each process remembers by itself that the exchange failed | One that throws in the last epoch may disagree with the rest. It goes into the next roster instead. |
| Agents carry the last confirmed phase | That refuses an old disk, but brings no copies. |

## Identity

A lineage is a random number. The first two epochs of a restore choose the process that knows best:

1. One that has restored this very `Checkpoints`.
2. One that knows it to be unused, as every first process does.
3. One that can match it with an inheritance, by the order in which the program makes them.

A newcomer that has made fewer `Checkpoints` than the job may have skipped some, so it matches nothing by itself. If nobody knows,
the restore fails, starts afresh if the program allows that, or reads a proved directory.

**A wrong guess.** The first design let a newcomer skip: its first `Checkpoints` became whichever the veterans restored, and it
remembered the offset. But a replacement that runs a loop over samples from the top makes the very same calls as one that was told
to skip, and it added the first sample's updates to the second (bug 807). So a newcomer with another number is now dropped.

To match by types was not chosen, since samples have equal types. Names would be exact, but no existing program gives any.

**Two runs can't be told apart.** The job has made one `Checkpoints` and still has it, and only newcomers are left. In one run their first
`Checkpoints` is for that stage. In the other, a file has told them to go on with the next stage, and they make their first for that. Relay
sees the same calls. The manual states the rule that decides it: the first is the job's first.

## The directory

A recent copy of a directory has the current claim, so knowing the claim proves nothing. The catch-up renames it, and a new host
is believed only if it sees a claim that was drawn in its presence. A host that was there at the start is believed as in a new job.
So is one that has been through a restore, for a store that this job has not used. To refuse that would end every job of several stages whose hosts have all been replaced.
