# Should the others carry on while a host is silent? No: the short timeout gains more

[The short timeout](191-not-standing-idle.md) drops a host that a longer wait might have kept. The other design keeps the whole timeout, and works meanwhile. Commit 039b6d0f has it, and the next reverts it.
A slice of a resumable phase sets aside, in memory, the updates for an owner that has taken nothing for 0.5 s, and goes on with the rest.

Eight hosts of two processes at 50 Mbit/s, with conveyors of 1 MiB. One host falls silent after 6 s. These are seconds for the job, in single runs on a very busy machine. All tables were right.

| | Calm | Dead, 30 s | Dead, 8 s | Cut for 20 s, 30 s | Cut for 20 s, 8 s: the host is dropped |
|---|---|---|---|---|---|
| Four rounds, waiting | 19.7 | 53.4 | **31.9** | 40.7 | **33.4** |
| Four rounds, carrying on | 20.4 | 52.1 | 32.4 | 42.1 | 31.9 |
| One round, waiting | 19.6 | 54.5 | 36.3 | 40.6 | 36.8 |
| One round, carrying on | 18.6 | 49.5 | 35.6 | 48.7 | 35.7 |

- With four rounds the others can only finish the round that they are in. One round shows what a design without that limit could gain: 5 s, where the short timeout gains 18 to 21.
- **I had expected a cut to cost little.** But the host that was cut off still has all its own traffic to send and take, over its own link. The others' head start is worth nothing.
- My first series had conveyors of 8 MiB, and showed no difference for a dead host. Those buffers were large enough to hold all that a process had for it, so both designs carried on.
- The trial has one hop. With more, all that is routed through the silent host would have to be set aside too, and that memory has no bound.

So the short timeout stays alone.
