# Who is at the other end of a handshake?

## The problem

A local user without the secret could forge `done`. It took three flaws together.

1. The proofs covered only the two nonces. So a stranger who had taken a dead rank's port could pass a
   survivor's handshake on to any living rank, and both ends accepted it.
2. The living rank answered that it was not the one called, in one byte. XXH3 of one byte is a bijection of
   its seed, and the seed was the connection's key plus a count.
3. That checksum was all that protected control messages. With the key, the stranger sent a farewell which
   said that a million epochs were done.

`tests/hostile/relaying_test.py` does just that. At 3a3a0eb a survivor returned `done` with items missing in
20 of 20 runs. Now both name the dead rank, in 50 of 50. Each of the three flaws is mended by itself.

## The options

**What the proofs cover.**

| Option | Why not |
|---|---|
| The address that was dialled | A rendezvous may be behind a forwarded port, and a port may have gone to a new process. |
| The callee, mixed into the key | A newcomer at a dead rank's port could not tell the job's calls from a stranger's. It must say nothing to a stranger, and [its word](80-one-agent-a-node.md) is what gets the rank named at once. |
| **The callee and the purpose, sent in the open and signed** | |

A process is called by its incarnation, a launcher by its socket's name, and a steward by its node. The
dialler's proof was cut to 128 bits to make room, so a stranger still has only 48 bytes read.

The newcomer's word has moved from a message into the handshake's verdict, so no connection opens to the wrong
process. That word alone is signed with the listener's own address. Without that, a stranger could fetch it from
any living rank. Behind address translation it counts as a plain refusal.

**The data's checksum.** A MAC is too slow for data, as the table shows. A fresh seed for each frame would
protect the key, but show that frame's seed. A mask that is used once shows nothing, and costs the same: one
SipHash a frame at each end.

## Measurements

Nanoseconds to seal one payload and check it, the best of five loops:

| Payload | XXH3 | XXH3 under a mask | ChaCha20-Poly1305 |
|---|---|---|---|
| 32 bytes | 29 | 55 | 1,077 |
| 56 KiB | 2,225 | 2,307 | 28,079 |

Whole jobs of `relay-bench --items 0` on emulated nodes. The figures are medians of 31 runs, taken in turn, with
the quartiles in brackets. The machine had 32 cores, and other work kept them all busy.

| | Before | After |
|---|---|---|
| 8 x 8, start, one epoch and exit, ms | 151 (142 to 183) | 157 (150 to 168) |
| The same, processor time, ms | 1,568 (1,542 to 1,592) | 1,614 (1,584 to 1,655) |
| 4 x 2, an empty epoch, us | 60.6 (57.9 to 65.4) | 61.0 (57.2 to 64.0) |

## The choice

Control messages get ChaCha20-Poly1305, and data frames keep XXH3 under a mask. The keys of the two are apart, so
nothing that a control message shows bears on the data. Start-up takes about 3% more processor time.

## Wrong guesses

- We had thought that only someone on the path could see a connection's frames. Whoever holds a dead process's
  port can put itself on the path.
- The test of replays passed a real enrolment through a tap to every listener, and asserted that it got in. That
  was the flaw, written down as a requirement. It now asserts the opposite, and makes its recordings with the key.
- A steward's address was held to be unknown until it was taken. But it was the same on every node, so it could be
  read on one and taken on another. It now depends on the node.

## What is left

At the rendezvous a job has no name but its secret. If two jobs share one, a stranger who holds the first job's
rendezvous port can pass its launchers on to the second.

Data frames still have no MAC, and the close of a connection has none either. Both matter only to someone on the
path between two live processes.
