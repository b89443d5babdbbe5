# The C interface: a call an item, and no state in the header

## The problem

In C++, push and pull are inline and know the item's size. Behind a shared library they know neither,
and must catch exceptions as well.

## Options

| Option | Outcome |
|---|---|
| Inline push and pull in `relay.h` | Would make the layout of windows part of the library's versioned interface. Not built. |
| One function that checks, switches on the size and catches | Built first. |
| **A leaf for the usual case, and a jump to that function for the rest** | Chosen. |
| **Batches** | Offered as well. |

The first version saved six registers for every item, because somewhere in it there was a call. The
leaf asks whether the window has room and the size is one of five constants, and gives up otherwise.

## Measured

A histogram of 8-byte items on 16 processes of one host, in millions of items a second for each
process. Every run is listed. The machine had other work.

| | C++ | Batches | One item | Through convey.h |
|---|---|---|---|---|
| One function | 147, 112 | 99, 128 | 64, 59 | 51, 46 |
| With the leaf | 136, 127, 123 | 113, 130, 111 | 62, 81, 76 | 61, 55, 52 |

The leaf gained about a fifth, which is less than we hoped and not far outside the noise. Batches are
what closes the gap.

## Items of any size

`ByteMailbox` already cut items into cells and put them together in bounded memory
([22](22-variable-items.md)), so that part became `SizedConveyor`, and both use it. A mailbox may wait
inside `send`, but a push may not. So an item that has only partly left is copied and counts as
accepted, and the close is held back until it has gone. To put an item back, its last cell is put
back, which keeps the epoch from ending. The price of cells is 11 million small items a second, against 55.
