# How does a link get its next connection?

## The problem

A link can resume on a new connection, but somebody has to make one. The application's thread can't: the peer's program may be
computing, and only its control thread answers calls. Either end may notice the fault, both may at once, and the direct path may be dead.

## What we chose

The control thread has a `LinkKeeper` for each link, and the two threads share a small box (`src/job/redial_box.hpp`).

- **Both ends may call.** Letting only the lower rank call is simpler, but it may be computing, and never learn that the connection is
  silent. So connections are numbered by a count and the dialler's rank. An end adopts only a higher number than it has, or than it is
  itself offering. Without the second half, two calls that cross each end the other (`tests/model/resumption.pml`).
- **Attempts race up to the end of the handshake,** and only the winner carries the Hello. So the losers leave no trace at the peer.
  The direct path gets 0.5 s, and then a third is tried every 0.2 s. The order of the thirds is hashed from the two ranks.
- **A link's keys come from its identity,** and not from its first connection. If that is reset while `Accepted` is on its way, the two ends
  have different first connections. The acceptor then says `Accepted` again and hangs up, and both links resume as after any reset.
  That replaced the trial Hello, which kept a stuck attempt for twice the timeout.
- **A paused third is found by asking it.** Its kernel goes on acknowledging, so the link notices nothing. The end that made a detour
  calls its third twice a second, with one call for all of a process's links.
- **Two direct connections in a row that fail within 4 s** put detours first. A link tries the direct path again after 1 s, and
  that wait doubles with each such failure, since a path may take calls and lose only large packets.

## What failed

- **`done` in the answer to a call is not enough.** The parent can finish just after its control thread has answered, write `done` into
  the old connection, and never call Relay again. So once the link to its parent has had any trouble, a child whose vote has waited
  0.25 s asks for the parent's ledger: from its control thread, or from its agent if the process is paused. It enters the answer in its own
  ledger before it acts on it, as it would a `done`, so all still agree on the outcome.
  Without any trouble it asks the agent after 2 s, since a path that drops only packets with data still answers its keepalives.
- **The first race let the winner end all other attempts.** On a path that passes handshakes and drops Hellos, a fresh direct attempt always won,
  and no detour ever stood. Nor was the peer reported, since no third had failed. A bad path's attempts now spare the detours.
- **A path that loses only large packets took calls, so links kept going back to it.** The outside check saw stalls of 5 to 6 s, again and again.
  Now a direct Hello fills a packet while a third may help, and a detour is left only once a full packet has come back by the direct path.
- **Each idle link found a dead path for itself,** at 2 s apiece. Now a process moves all its links to that host, and remembers the host through a regroup.
- **The check that tells a circle of handlers from a pause** looked only at sockets with unanswered bytes. A link without a
  connection has none, and neither has one behind a paused third. It now asks the keepers too.

## What it costs a job

Eight hosts of two processes, as network namespaces with links of 25 Mbit/s, at default settings. One phase and its commit, on three cores of a
busy machine. Every run had the right answer, and none regrouped. *Idle* is the time in which all links together carried under a twentieth of their rate.
The last column is from earlier runs of the same job, before links could resume.

| Fault | Phase, s | Idle, s | Before |
|---|---|---|---|
| None | 16.7, 16.7 | 0 | 16 s |
| A reset every 5 s | 17.4, 17.0 | 0 | The job ended |
| One silent connection | 17.9 | 1.4 | 62 s idle |
| One dead path | 19.8, 20.5 | 1.6, 2.2 | 30 s idle, and a host lost |
| Three dead paths | 22.2, 21.6 | 2.3, 2.7 | The commit lost |
| One host with four dead paths, from the start | 23.0 | 0 | Not measured |
| A path that loses large packets | 19.9 | 2.6 | Not measured |
| A cut of one host for 5.1 s | 22.3, 22.1, 21.4 | 5.3, 5.1, 4.6 | Up to 5 s more |

A third's link carries the detour both in and out, which is why a dead path costs more than its idle time.

Among 100 hosts of one process at 5 Mbit/s, three had a fifth of their paths dead, and other ones every 20 s. The phase took 67.1 s, against
57.2 s without faults, and no host was lost. Those are single runs.

## A hang that an independent reading found

The tree's links were served only when a message was sent, since answers always carried the credit back. A child that learns `done` from the ledger
breaks that: it answers epoch after epoch and hears nothing. Among 20 nodes its fifth answer waited for credit, the credit came when the path healed,
and nothing sent the answer. The tree's links are now also served after anything has been read.

The same reading found a second one. The keeper takes a vote to mean that only the link to the parent is needed, but an early vote stayed in the ledger
after its process had passed an item on. Two such forwarders with no route between them were never reported. Such a vote is now withdrawn.
