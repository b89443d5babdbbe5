# Tethers: only an exit that was seen lowers the quorum

## The problem

[17-witnesses.md](17-witnesses.md) left one way for two sides both to carry on. A firewall that refuses
calls goes up just as all the processes that a side has watches with exit. That side sees orderly closes
and refusals, just as the last survivors of a large crash do, and counted the refusers as exited.

Two new scenarios do this to one host of four processes. Before the change both sides carried on in 60 of
60 simulated runs (`relay-sim --scale ambush`), and in 4 of 4 on real processes
(`firewall_as_all_neighbours_die`).

The two cases can't be told apart on that evidence, so the survivors need more. They need it for every
process: `mass_crash` leaves one of 256, which must go on.

## Options

Only the last was built. The rest were dropped on the arguments given.

| Option | Why not |
|---|---|
| Count a refusal if another port of the host takes a call, or if the host has just closed a connection | A firewall can cover only Relay's ports, or spare old connections. It is still inference. |
| A surviving node-mate testifies | It does already. A host whose processes all died has none. |
| The launcher testifies | It may die with its processes, it exits before a paused survivor wakes, and other launchers would not do it. |
| One connection for each pair of *hosts*, with each end held by all of a host's processes | It closes only when the last of them exits, and would serve 256 hosts instead of 256 processes. But descriptors must be passed around each host and kept in step with restarts. It is the way to go on from here. |
| **One idle connection for each pair of processes, in a job of up to 256** | |

## The choice

A quorum now leaves out only `exited`: seen on the same host, or by a farewell or an orderly close.
Refusals still make the list, but never a quorum. That rule alone gives safety, at any size. Tethers
give back the availability, up to 256.

A close must show more than an exit: that the process never helped another side to regroup. So a process
that names a rank lost first sets their tether to end in a reset, and only then says that it is ready.
Take two sides A and B that both regroup. No member of either is then among the other's witnessed
exits, so each counts all of A and B. Each would have to be the larger, or hold the lowest rank.

Reading the old code against that rule found three more closes that proved nothing. None was seen to
split a job, and none counts now:

- a call that was closed before it was accepted;
- a line that was destroyed with its greeting unacknowledged, and so was not reset;
- a watch of the generation before, from a process that had named this one lost.

Tethers have no keepalive, and are made once and handed from generation to generation. A call that is not
answered holds up the first conveyor for the timeout at most. Once an epoch is done, an open tether disputes
a refusal as a watch does. So the walled-off host waits the timeout before it names anyone.

The set `unproven` is gone, with the three records of watches that fed it and the list's wait of 0.7 s for
late closes. Only a refusal to regroup waits for those now, for up to the timeout. Soundings stay: no
quorum needs them, but above 256 they keep an old firewall from getting healthy processes named at once.

## The price

The worst case is 256 processes, each with up to 255 more descriptors. As 16 emulated nodes on one machine
of 32 cores, a whole job of ten items a process took 0.49 s, against 0.32 s before (medians of five). In
one run each, the worst time to be told of a crash was 0.37 s, against 0.33 s. Nothing is sent on a tether
while a job runs. Start-up on real machines was not measured again.

Above 256, survivors that are less than about a quarter of the job are now refused where they used to go
on. That is a rough count from six watches a process, and was not measured. There safety and availability
do conflict, unless there are more connections.

## Farewells

A leaver says farewell on its tethers too. So up to 256 it is no longer named because its neighbours
crashed before they passed the word on. What is left can't be closed by any protocol with a bounded leave.
If nothing that the leaver sent arrives, the others see the same as if it had crashed just before sending.
P4 makes them name it in that case, so they do in this one. The leaver could wait for an answer, but a cut
may last for ever.

## What fresh runs found

| Found | Cause | Fix |
|---|---|---|
| `relay-chaos` seed 265054407: a replacement is refused. 23 of 96 replays, and 8 of 96 before tethers | The only other member died just after admitting it, before they had a watch. | Both keep the connection of the application as an old watch. 0 of 96. |
| Simulator seed 393836228: a crash at the start took the timeout | The only process with a tether to the victim disputed a refusal, and was paused. | Tethers dispute only once an epoch is done, when everyone has them. |
| `cut-heals-just-too-late`, once: two hosts of the majority accepted a minority's list | Inferred from the record, and shown in a unit test. A process whose roll call had just started afresh took its own host for absent. | It counts itself as present. |

After those fixes, 200,000 fresh simulated runs, 200 fresh random runs on real processes and 24 of the
audit's scenarios of quorums and newcomers all passed.

## Wrong guesses

- The first scenarios passed on the old code. With one process a host, every process has a link to every
  other, so all were killed. Then the simulated firewall came a millisecond or more after the crashes, and
  the walled-off host was refused, probably for a watch that its scouts had made in between.
- I first let a tether speak only for the quorum. That was safe, but a short firewall could still get the
  healthy named.

## Tests that changed

No scenario, limit or checker changed. Unit tests of `LoneSurvivor` that expected it to go on from refusals
alone asked for the very inference that splits a job. Their fixture now has closed tethers, and a new test
expects a refusal without them. Three tests of `unproven` went with it. The test of a late close now
expects the regroup to wait for it, and not the list.
