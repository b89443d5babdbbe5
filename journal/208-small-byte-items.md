# Small byte items are written and read in place

An item of 16 bytes took ten times as long through a `ByteMailbox` as through a `Mailbox`. Each send took the chute's slow path, built a cell on the stack and copied it.
Each arrival was copied to a cell, and then to its sender's room.

An item of up to 26 bytes fits one cell. It now passes the chute's gate and is written straight into the window, by two overlapping copies of a fixed size.
Its handler reads it in the block in which it arrived. The cells are as they were. Smaller ones would move fewer bytes but slow the large items, and were not tried.

The machine was a shared Intel Xeon with a load of about 40, and each job had three of its cores. Figures are from two runs in turn. Three processes send 33.5 million items.

| | `ByteMailbox` | `Mailbox` | Ratio |
|---|---|---|---|
| Before | 1.05, 1.05 s | 0.105, 0.104 s | 10.0, 10.1 |
| After | 0.19, 0.24 s | 0.100, 0.104 s | 1.9, 2.3 |

The two halves were not timed apart. Items of several cells still take the slow path to be sent. So do the elastic conveyors of C, whose pulled item must outlive an advance.
