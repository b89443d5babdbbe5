# A link is judged by what it carries

This adds to [194](194-slow-hosts.md).

## The problem

A link was slow if its connections were busy for 1.5 times as long as the others'. That was wrong in three ways.

- **After a cut of 5 s** a host works off its backlog at full speed, while the others wait. It was drained in two tries of four.
- **A link at a tenth** was named only after 12 to 13 s, since the others' links were busy too until their buffers for it were full.
- **On 256 machines** sixteen hosts were named in one phase. They did lack processor time just then, but which ones changed every half minute.

## The rules

The kernel also counts the bytes that each connection has carried.

| Rule | Figures from eight hosts at 25 Mbit/s |
|---|---|
| A link that is never idle, and carries under a third of the median's bytes, is slow at once | One at a tenth carried 10 to 14%. It is named after 9 to 12 s |
| One that carries more than the others is catching up, and is sound if it gets a third of their best | After a cut it had 55 to 69%. In seven runs with a cut of 5 s, it was then never named |
| A round without a byte is a cut, and clears the host's record | |
| Each host that is slow in a round adds 6 s to the time for which all must stay so | Sixteen need 96 s. On 256 machines, two were then named in a phase, and both were starved |

**A wrong guess.** I first asked for half of the best from a link that catches up. A backlog in one direction gives just that, and two tries of four were still drained.

To strike only the slowest of each round was not built, since two hosts that are equally slow would take turns and never be named.

## Getting a slow host out

The lowest agent now fails the generation itself when it names a host that would drain. The host's own alarm had to pass queues of 3 s twice while the job kept them full: 8.1 s from the finding to the failure, and now 5 to 6 s.
[2040](2040-leaving-at-a-commit.md) has the whole times.

**Left.** A connection that was dialled again is not measured. A slow host's uncommitted work is redone, as after a loss.
