# One slice is a witness that the slices are still the same

## The problem

Slices that depend on the job's size, or on input that has changed, gave wrong totals after a loss. Formats 1 to 4 compared every slice, since they made all again.

## The design

The last slice of the first round is made with the gates of the fast path shut, so that each update passes the slow path. There a digest takes in the program's key and argument, or a mailbox's item, but no target. After 1,024 updates the gates open.
A retry makes that slice again on rank 0, and drops its updates. If the digest differs, the phase [starts again](2402-the-start-of-a-phase-is-kept.md). A snapshot's replay is checked in the same way.

| Option | Why not |
|---|---|
| A test in `update()` | It would cost every update of every program |
| Digest the whole slice | One process would take several times as long for it, and all wait for the slowest |
| Slice 0 | It begins alike however the input is cut |
| A witness from each process | It sees more in the same time, but repeats a sixteenth of the phase's reading |
| Compare the containers after a first round | It takes a stop and a pass over each table in every calm phase |

Thread handles and `update_here` pass no witness. If any of their updates gets through in the retry, the job restores once more.

## What it costs, and what it misses

A calm run makes no slice twice, and sends 1,024 updates slowly. After a loss all wait for one slice. Random slices are right but never alike, so they start again after each loss.
It misses a difference in any other slice or later in this one, in the bytes of a `ByteMailbox`, and in a struct that has padding and lists no fields.
