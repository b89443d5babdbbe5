# Python's items and streams, and threads

Commit 3c9ecbbe, on four cores of a busy machine. The checks were made by a model that had not seen the source. It had read the documents and
[the journal's entry on threads](../98-two-threads-at-once.md). The checks of two jobs, plugins and C were written after it had read the guard.

## What was tried

| Check | Runs | Result |
|---|---|---|
| Items of the wrong or a similar type: records, texts, times, lists, masks, shapes | 50 forms | Each arrived unaltered or was refused. |
| A view of counters in a stream: slice, `memoryview`, `frombuffer`, strides, `ctypes`, masked, broadcast, DLPack, as targets | 10 forms | All refused. |
| Other uses of a stream: no `with`, `break`, unread, read late, in steps, by three threads, across a fork, a reused buffer, a generator that raises | 15 forms | Two finds, below. |
| A pool of Python threads that call `add` | 1 | Right. |
| Three threads without a lock, by OpenMP and `std::thread`, on 11 kinds of container and call | 220 | 188 failed, and 32 were right. None was `done` and wrong. |
| The same 11 under a mutex, under `omp critical`, handed from thread to thread, and across a fork | 88 | All right. |
| A plain conveyor in those four legal ways, and from C under `omp critical` | 32 and 40 | All right. |
| A plain conveyor's `push` and `pull` without a lock, in a job of one | 120 each | **16 runs of `push` were `done` with items missing.** None of `pull`. |
| `relay_push` without a lock: fixed, elastic | 20 each | **7 fixed ones were `done` with items missing.** All elastic ones failed. |
| A phase of one job and an epoch of another in two threads, which swap them | 10 | All right. |
| A plugin that calls `add`, from the program and from a handler | 4 | Two false failures, below. |

The first check of a plain conveyor's legal uses held a rank's pushes against its neighbour's, which differ once a push is refused. It was repeated in a job of one.

## What was found

- **A plugin with its own copy of Relay failed as "two threads at once"** with one thread, unless the program was linked with `-rdynamic`. bba8e21 ran it.
  Mended: `Threads.APluginIsNoSecondThread`.
- **A second `with` on a finished stream looked like an epoch in which nothing arrived.** It now raises `MisuseError`.
- **A loop that overwrites its own batch sends the new values**, since a batch is read in place. That is the caller's own write, and the manual now says so.
- **Racing pushes on a plain conveyor still get through**, as the guarantees say. A check costs 15 to 53%, and a mailbox's costs 5 to 29%, where the aim was 2%.
  [The journal](../98-two-threads-at-once.md#on-an-idle-machine) has the figures.

A stream that no process enters or reads sends nothing, and a script that ends there exits with 0.

The changes to the Python tests since bba8e21 were read. Each case that went is matched by a refusal or by its form under `with`. No limit or workload was loosened.
`loops_test.py` follows the rule for names, and was not judged here.

## What was not tried

Sanitizers, another processor than x86-64, a kernel without `membarrier`, threads during a commit or a regroup, `convey.h`, pandas, and NumPy 2.
By reading, a thread's marks name one job, so an overlap may go unseen while a handler of one job is inside a call on another.
