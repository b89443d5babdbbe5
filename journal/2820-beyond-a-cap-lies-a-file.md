# What should happen at `overflow_bytes`?

## The problem

The option capped memory and data at once. A handler can't wait, so every way to get past the stops at half of the cap failed a right program: bugs 1546, 1547 and 2604, most of them only beside a pause. Beside a plain conveyor the cap gave a hang, in bug 171.
Each earlier mend had added a rule to the stops, and left another form.

## The design

**A cap bounds memory. What passes it goes to the scratch file, and `overflow` means that no disk has room.** That holds for all three queues: what handlers send, what waits for a walk, and what waits beside a plain conveyor.
The stops stay, so a pause still fills neither memory nor disk. Beyond the cap, their mark rises for a circle as it does without one.

| Choice | Taken | Not taken |
|---|---|---|
| A circle that outgrows the cap | It goes to the file too. | To fail it would still catch an endless fan-out early. But a pause skews a circle's items, so it could fail one that fits in a calm run. |
| No disk | The phase fails, or the senders wait, as before. | To go on in memory would leave the cap no meaning. |
| Precautions for large calls | They stay. | To delete them saves about 100 lines. But many compute nodes have `/tmp` in memory, and there only they let several handlers take turns at one capped mailbox. `overflow_stop_test.cpp` now runs without a disk, and so still holds them to that. |
| Blocks of the file | 64 KiB under a cap | With the usual 1 MiB, three blocks in memory would dwarf a small cap. |
| Messages that wait for a walk | Their bytes lie in the map's own queue. | A second queue would need its own cap, stop and count. |

## What it costs

- A capped container's `memory_bound_bytes()` is 192 KiB larger. Up to three items of over 64 KiB come on top, while they pass through the file.
- An endless fan-out under a cap fills half of the disk before it fails.
- Nothing on the path of an update that finds room.

## What it does not mend

Bug 169 stays: the allowance beside a plain conveyor must grow slowly, since a loop that waits for a clock makes the same calls as one that waits for its senders. Bug 1368 stays for the reason that its file gives.
