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

## A third look: what NumPy costs alone

On a Zen 5 machine C++ takes about 7.5 ns an update, so 0.6 of its rate allows 12.5. These are nanoseconds of the median
process at b9a677a, from profiles and from timers in the script. The slowest process sets the pace.

| | NumPy makes | Relay pushes | Relay pulls | NumPy applies | The rest, mostly waiting | In all |
|---|---|---|---|---|---|---|
| `Array.add` | 4.5 | 4.8 | 1.7, with applying | | 3.5 | 14.5 |
| `Conveyor.stream` | 6.4 | 2.9 | 2.0 | 5.7 | 7.3 | 24.3 |

**`Array.add`** spent most in its own loop. In a trial of that loop alone, on 32 threads, it was bound by the chain from
an index to its place in a window, and not by the number of instructions:

| The loop, ns an update | First series | Second |
|---|---|---|
| As it was: the owner by two multiplications | 3.7 | 3.9 |
| All of the conveyor's state in registers | 4.0 | 4.3 |
| Two passes: owners for 128 updates, and then pushes | 4.2 | |
| Two passes: places in the windows, and then stores | | 3.8 |
| The next owner is worked out before this push | 3.5 | 3.7 |
| **The owner by a mask and a shift** | 3.0 | 3.3 |

So an array uses a mask and a shift if the job's size is a power of two, in C++ too, and the binding's loop became a
function of its own, which no longer spills. Five runs in turn gave 2,559 to 2,684 million a second against 2,204 to 2,388.
Jobs of other sizes get only the second change, which was not timed alone.

**`Conveyor.stream` can't reach 0.6 with this NumPy.** The script's own passes, with nothing sent at all, ran at 2,783 to 2,857,
which is 0.68 of C++. That leaves 1.5 ns for a push and a pull that take 4.

| Tried for `stream` | Million updates a second | Without |
|---|---|---|
| Separate columns in place of records, with nothing sent | 3,166 to 3,240 | 2,783 to 2,857 |
| Twice and eight times the room for arrivals | 183 to 1,350; 919 to 1,155 | 1,004 to 1,482 |
| **Blocks without tags are copied whole** | 1,004 to 1,482 | 1,167 to 1,352 |

Columns would spare 1.4 ns of 24, for a second interface, so they were not built. The whole copy takes the pull from
2.0 ns to about 1.3 in a profile, which the rates are too noisy to show.

**`exchange`**, which an ordinary script is likelier to call, copied each arrival three times. It now pulls straight into
the arrays that it returns, and doubles them if more arrives than it sent.

| Items a process | Before | After |
|---|---|---|
| 30,000 | 559, 812, 1,065 | 2,070, 2,471, 2,010 |
| 2 million | 332, 450, 441 | 1,246, 725, 1,129 |
