# Simulation and the model

## The problem

The races that break P4 and P6 are a few microseconds wide and need two or three faults at once. A
run on real processes takes seconds and hits them by luck. So the protocols also run on a virtual
clock (`tests/sim/`, a few milliseconds a seed), and Spin searches a small abstraction of them whole
(`tests/model/`).

The simulator runs the real engine, ledger, membership and overlay. The links and the control
connections are fakes. Putting fake sockets under the real `Mesh` and `Lookout` would be more
faithful, and was not tried. Faults are timed by events ("at the second vote", "300 ms after the first
regroup"), since a fault at a random time would mostly strike a job that is waiting.

## What it found

Nothing broke P1, P2, P3, P7 or P8. Five bugs were in membership, and each now has a unit test. The
seeds are those of the code as it was then.

| Found by | Bug | Fix |
|---|---|---|
| seed 1510 | Both halves of a partition regrouped. One knew of a finished epoch and counted everyone; the other did not, and counted only veterans. | Every side needs a quorum of everyone; without a finished epoch, of the veterans too. |
| seed 57932 | Both sides regrouped. A paused member of the minority woke, saw that the majority's processes had exited since, and no longer counted them. | The exit of a process that is already lost does not shrink the quorum. |
| small seed 1061, crash at step 3 | A pause held back the news of a crash for its whole 40 s. A process answered the roll call and then froze, so nobody looked for the rank after it. | After 200 ms the 64 ranks before a missing one, and those a power of two away, look too. |
| seed 53 | A process that died before it answered its first call had its whole host accused, with a healthy paused neighbour on it. | It is given up on alone. |
| seed 18333 | A process paused from the start woke to find that the others had failed and left, and named them all lost. | Nobody leaves with a failure until its successors in the overlay have answered once. |

The last has a price: such a pause now delays a few neighbours' exits.

## Runs

| Run | Runs | Faults | Epochs done (racing a loss) | Failed | Regroups | Broken |
|---|---|---|---|---|---|---|
| Seeds 1 to 200,000, up to 84 processes | 200,000 | 264,159 | 635,033 (14,375) | 130,722 | 70,405 | 0 |
| 150,000 seeds from 5,000,001, first run after the last fix | 150,000 | 198,503 | 477,881 (10,985) | 98,181 | 52,972 | 0 |
| A crash before every send, small seeds 1 to 2,000 | 123,470 | 182,833 | 287,409 (10,528) | 170,212 | 95,927 | 0 |
| 1,024 x 16 with a crash (55 s, 5.5 GB) | 1 | 1 | 1 (1) | 1 | 0 | 0 |

| Spin, three processes | States | Errors |
|---|---|---|
| One item, one crash, one false alarm: flat tree / chain | 9,043,716 / 4,275,823 | 0 |
| Three items, no faults: flat tree / chain | 176,239 / 70,110 | 0 |

The model found nothing. With two items and the faults together, its search did not end within a minute.
Five bugs planted in the simulator's fakes and three in the model are all caught, as tests.

## Where Relay falls short of the contract's letter

The simulator found these too. They are not fixed, and the checkers excuse them by name
(`tests/sim/troubles.hpp`). In each, a leaver's farewell can't arrive in time. Only a leaver that
waited for every other process, paused ones included, would close them.

- **Stranded.** A process is frozen or cut off before it has any connection, and all who were to call
  it are lost or in the same plight. When it wakes it names those who have left meanwhile.
- **Unheard.** A process gets `done` and leaves, and all its neighbours in the overlay crash before
  they pass that on. The rest fail that epoch and name it.
- **Delayed.** A leaver lets go of its conveyor, and a pause or a cut holds its farewell back for over
  300 ms. The next epoch fails as `broken_link` with an empty list.

## Wrong guesses

The first checkers were wrong in several ways. They took every refusal without a cut for a bug, but a
process that dies before anyone has connected to it leaves no witness, and still counts. They faulted
a process that had been named lost for naming those who named it, which the contract allows. Nine
hangs in the first 20,000 seeds were the simulated program's: it slept after one empty pull.

## Blind spots

- `Mesh`, `Lookout`, `Watch`, `Line`, `ControlPlane` and `Application` are imitated, not run. A bug in
  their code, or a change that the fakes do not follow, shows only on real processes. One did hide
  there: see [16-review-of-fault-tests.md](16-review-of-fault-tests.md).
- No threads: the ledger's lock, the rings' memory orders and the doorbell are left to ThreadSanitizer.
  A process dies only before a send or between steps.
- Cuts hold bytes back but lose none, are the same in both directions but in one story, and forge no resets.
  Gossip has no receipts. There is no pause limit, `allow_minority`, `abort`, or shortage of descriptors.
- The deadlines of P4 are checked only in generation 0. P9 and P10 are not checked at all.
- The 16,384 processes leave after their crash. They do not regroup.
- The model has one epoch, one crash, and no partitions, leavers or regroups. It was written by hand
  from the code.
