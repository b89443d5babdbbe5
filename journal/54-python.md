# Python: batches, turns, and leaving on purpose

## The problem

The library assumes one thread, waits that nothing interrupts, and destructors that run at a known
moment. Python has threads, Ctrl-C and a garbage collector. And it should reach half the C++ rate.

## The design

- **The job is never collected.** It is left by `atexit`, or by the exception hook when other threads
  would keep the process alive. Dropped conveyors and abandoned epochs take effect at the next call.
  Aborting at once was tried: a script that dies in a `stream` then fails the job without being named.
- **A lock for each job**, taken without the GIL. Loops give it up after 50 ms, or when another thread
  asks. The calls that wait inside the library run on a thread of their own, which Ctrl-C abandons.
- **Arrays cross by the buffer protocol.** pybind11's NumPy support is tied to NumPy's version.
- **`stream` hands over every item before the advance that could end the epoch.** Otherwise `done`
  could be returned in one process while another's items lay unseen in a native buffer.

## Measured

`relay-bench` and `bench/python/main_job.py` in turn, on an idle 32-core Intel machine with NumPy 1.24:
32 processes, 10 million 16-byte updates each, every run verified. Both are timed from the first update
to the last `done`, with the adding to a table of 65,536 entries a process. C++ always makes its updates
inside the timed loop. "Prepared" takes that out for Python alone, so it flatters Python, though the
arrays then come from main memory. Median M updates/s, and the median ratio with its range:

| | 1 x 32, five rounds | 8 x 4, three rounds |
|---|---|---|
| C++ | 2,872 | 971 |
| `--via array --batch 16384` | 1,133; 0.41 (0.34 to 0.43) | 683; 0.75 (0.58 to 0.81) |
| `--via array --prepared` | 1,565; 0.48 (0.45 to 0.65) | 867; 0.89 (0.82 to 0.94) |
| `--via conveyor` | 812; 0.26 (0.26 to 0.36) | 534; 0.53 (0.50 to 0.55) |
| `--via conveyor --prepared` | 1,224; 0.41 (0.39 to 0.62) | 761; 0.78 (0.72 to 0.84) |

**The target is missed on one node.** In one process, NumPy's passes for the conveyor's way add up to
about 9 ns an update, 3.4 of them in `bincount`. C++ needs 11 ns for the whole job, in one fused loop.
`np.add.at` takes 45 ns in this NumPy; later versions are said to be much quicker, but were not at hand.

## What failed

- **A thread for each `add`**, so that Ctrl-C could abandon it, gave 790 to 830 M/s beside C++'s 2,100
  to 2,350, on a busier machine and with a longer way of making indices. It also had to leak its arrays
  when interrupted. `try_update`, which refuses instead of waiting, lets `add` run in the caller's thread.
- **glibc returned each batch's memory to the kernel**: 26,000 page faults for 20 million items. Freeing
  one large block first raises its threshold.
- **Ratios from a busy machine.** There C++ fell to 770 M/s, and the array's ratio on one node rose to
  0.80. That would have passed for success.

## Not tried

Only Debian's NumPy 1.24 and pybind11 2.10 were at hand, and no package index. pip's ordinary isolated
build was tried by hand, with wheels made of Debian's packages.

## A second look, with a target of 0.6

On 32 processes of a Zen 3 machine, at 1e76ae6, `Array.add` took 24 ns an update and C++ 13. A profile gave
the native loop of `add` 29% of the time, applying arrivals 11%, and NumPy and the interpreter 27%, nearly all of
it in the benchmark's making of keys. Most of the rest was waiting for other processes. With `stream`, NumPy and
the interpreter took 44% of 47 ns, and the native push and pull 18%. So `stream` would miss 0.6 even if those cost nothing.

| Tried, at fd88d1f | Million updates a second | Without |
|---|---|---|
| `add` in batches of 8,192, to spare the cache | 1,291, 1,175, 1,253 | 1,276, 1,314, 707 |
| `stream` with four times the room for arrivals, so that it yields less often | 518, 559, 560 | 569, 578, 635 |

Neither was kept. Both ways now take their arrivals as [lent batches](64-prefetching.md).
