# A target that waits elsewhere adds up what comes for its counters

## The problem

A process in a plain conveyor's loop may change no part, so it sets updates aside. If it takes all, a flood fills its memory or disk. If it takes few, a loop that waits for
the sender crawls at 20,000 adds a second. [Bug 169](bugs/169-polling-target-takes-all.md) found that nothing tells the two loops apart.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Apply built-in operations inside the plain call | A program may be reading the last phase's results in that loop, as the documents allow. |
| Let the sender go on into overflow memory | That was the first fix of bug 38, and a pause then took 920 MiB. |
| Add up from the first arrival | Saves the scratch file too, but every short wait would pay for a hash table. |
| **Past the allowance, keep one sum for each key** | The two loops need not be told apart. Memory follows the distinct keys, which the part holds or will hold anyway, and not the traffic. |

Once there are sums, all later arrivals join them. They are applied in one turn, after what was set aside, so a program never sees an update without its sender's earlier ones.
One table serves all types, since the low bytes of a wide sum are the narrow sum.

## Measured

The bug's script sends 1.5 million adds, and had taken 58 s beside an open epoch. On a shared Intel Xeon it now took 0.74 and 0.55 s, launch included, against 0.71 and 0.46 s with that epoch closed.

## What is left

These are held back as before, and the two cases of bug 169 now show that with floats. The tests of the allowance use floats too.

1. Any container of an `Updates` with a `State`. A resumable phase counts each sender's updates, and they may arrive before this process knows that the phase is one.
2. `Min` and `Max`, which could be merged alike, and keys of more than 16 bytes.
3. Counts that travel in bundles, which have a chute of their own.
4. Floats, lists, mailboxes and a program's own operations, which can't be merged unseen.
