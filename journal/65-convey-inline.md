# convey.h pushes and pulls inline

## The problem

A program that was only recompiled against `convey.h` ran at 0.94 of tuned bale, and at 0.76 on hot
traffic. Each push and each pull went through two shared libraries: `librelay-convey` checked bale's states,
and `librelay` found the kind of conveyor and the item's size. A hot process's intake is little else.

## The options

- **Two calls an item**, as before, and still with `-DCONVEY_NO_INLINE`.
- **One call**, with the windows lent to `librelay-convey`. This was not built: [53](53-convey.md) had
  measured it at 1.4 times the rate of two calls, which is too little for the hot case.
- **No call** (0e200e0). "Only recompiled" leaves the header to us. A `convey_t` starts with pointers to the
  state that C++'s inline push and pull use, and the header's macros work on that. A full window, an
  empty one, misuse, elastic conveyors and sizes that are not 1 to 8 words all go to the library as before.
  The counts, `convey_unpull` and the states need no change, since there is only one copy of the state.

`bench/convey/main_job.c` on 32 processes of an AMD EPYC (Zen 3) machine, in turn, verified, in million
updates a second. A process pushed 30 million uniform or 8 million hot items.

| | Uniform | Hot |
|---|---|---|
| Two calls, at 3a3a0eb | 1,020, 1,057, 1,029 | 232, 230, 233 |
| **No call**, at fd88d1f | 1,205, 2,026, 1,935 | 493, 523, 492 |
| `relay-bench` in C++, at fd88d1f | 2,660, 2,283, 2,517 | 676, 832, 791 |

Against bale itself, on a Zen 5 machine at febefed, the inline form reached 1.91 on uniform traffic and 1.57 on hot, with
bale's buffers at 128 KiB. A sweep of 8 to 512 KiB, with two and four buffers, found four of 8 KiB better for bale on uniform traffic,
and the advantage is then 1.35. [The results](../bench/results/compare/README.md#large-tables-conveyh-and-python) have the ranges.

## The choice

Inline. The price is that the layout in `relay/base/window.h` is compiled into programs, so it is now part of
the libraries' ABI. The build checks it against the C++ structs.

Items are copied a word at a time. The size is known only at run time, and a caller has usually just stored
the item field by field, which one wide load would have to wait for. `convey_apull` still copies each
item, because it promises alignment.
