# Witnesses: when does a refused call prove an exit?

## The problem

A side may regroup with a majority of those whose exit was *not* witnessed. Count one live process as
exited, and two sides can go on. Count too few, and the survivors of a large crash are refused.

Most exits are seen directly, as the orderly close of a watch. But if most of a job dies, some of the dead
were watched only by others of the dead. All that is left of them is a host that refuses calls, and a
firewall can do that for a live process. The lookout had grown five special cases for this, one for each
failed test, and three holes were known:

1. One process of a host crashes, and later a firewall goes up. Its live node-mates now refuse calls from
   "a host where processes are dying", and counted as exited.
2. A process passes the pause limit before it has any connection. It wakes after the rest have regrouped
   and finished, finds them all gone, and goes on alone.
3. A process is killed 2 ms after a regroup. The old watches were closed and the new ones not yet up, so
   the lone survivor was refused (one random run in 1,000).

## Options

| Option | Why not |
|---|---|
| Only direct witnesses count | Sound and simple. But each process has about six watches of its own, so by a rough count fewer than a fifth of a large job could never go on. |
| A refusal counts if that host closed a connection *recently* | Narrows hole 1 to the chosen time. A process still judges alone, so one with no connection through the firewall is fooled. |
| Leave a signed letter in the sleeper's queue of connections | Closes hole 2 only if a caller survives to write it, and needs a second protocol beside the handshake. |
| **Refusals go into the shared view, and anyone may object** | |

## The choice

The watches form a connected graph. So whatever line a firewall draws, some watch crosses it, and that
watch is reset or left hanging. An exit closes it in good order. The view therefore has three more sets:
who `refused`, and two kinds of objection from a process whose watch with a refuser has not closed.

- `disputed` is an objection from the end that dialled, which an exit never resets. While one stands, all
  refusals count as silence and get the timeout.
- `unproven` is from the other end, or for a watch of the generation before. An exit can reset those, so
  the list does not wait, but no refusal lowers the quorum.

An objection lapses when anyone sees that process exit, so a close that is merely late costs nothing. The
rules are now a pure function of the view, and the simulator runs them instead of a copy.

For that to hold, an orderly close must mean an exit. It did not: a scout that lost interest, or a dropped
handshake, closed in good order too. A channel now resets its connection when it is destroyed.

Hole 2 needed no message. A process can tell that it was stopped for half the pause limit, and exits that
it finds on waking do not lower its quorum. For hole 3 the old watches stay open until an epoch of the new
generation is done.

## What the simulator found

It had no firewalls. With them, 80 of the first 6,000 runs broke a promise.

- **A job that regrouped for ever.** A refused first call raised the alarm, an objection emptied the list,
  and the next generation met the same firewall. Only a call to a newcomer may raise it now, since anyone
  else has old watches. I had expected objections to make that alarm harmless.
- **A firewall before any connection** can't be told from a crash at the start. Waiting out the timeout would
  break the one-second bound for the far likelier crash, so it stays a stated limit, and the simulator's
  firewalls wait for the first connections.
- **A farewell lost to a reset** (1 in 60,000). A process that leaves after a failure waited only until each
  successor had been connected once. It now waits until each is connected, or lost.

One case can't be closed by any rule: a firewall that goes up just as every process that a side is
connected to exits. That side sees exactly what the last survivors of a large crash would.
([23-tethers.md](23-tethers.md) closes it with more evidence, and no longer counts any refusal.)

## What the real processes found

Scenarios for all three holes were written by someone else, and each failed 17 to 20 times in 20 before.
With the first form of this design (9a23f56), a lone survivor was still refused in 4 of 40 runs. It had seen
the victims' watches close just *before* it entered the new generation, and forgot that on entering. Closes
are now carried over with the watches: 0 of 160.

## Review of the changed tests, by someone who did not write them

`ChannelTest.TellsAnOrderlyEndFromAReset` is right and stricter. It makes the same two assertions, and
now fails if the destructor's reset is taken out. The simulator's checkers are untouched, and its changes
are right. Closes that are orderly only on a crash give the protocol less evidence than before, and the
remembered last answer is what `Watch` keeps. Firewalls are a gain even though they wait: earlier cuts
stay silent, as they were. With the objections taken out, 10 of 3,000 runs broke a promise, some by two
sides carrying on. The costs are that two thirds of the later cuts are no longer silent, and that no job
with spares or restarts ever meets a firewall, which is wider than the stated limit.

The simulator is still kinder than a kernel: a crash never resets a connection, and a dead process's
socket never answers. It passed 100,000 fresh seeds on the commit where real processes found that:

- a paused process is refused if the rest leave in good order after a failure (`relay-chaos` seed
  56946681 failed 8 times in 10, and 0 in 10 before this design);
- a crash during a short cut that lets resets through can be told as `broken_link` with an empty list
  (8 of 119 runs);
- a firewall that refuses only new calls lets two survivors of a large crash both carry on, however long
  before the crash it went up.

## Closing those, and two more

| Found | Cause | Fix |
|---|---|---|
| A paused process is refused (seed 56946681) | A leaver reset the watches that it had dialled without a word, so its exit was `unproven`. | It says farewell on those too. |
| An empty list after a crash | A dead process's socket answers keepalive until its close gets through, and that vouched for it. The same could drop a rank from a longer list. | Only a control connection vouches: it must take bytes after the news, which such a socket answers with a reset. A fresh call would do as well, but would fill a paused process's queue. |
| The same, once, at 4,096 processes on an overloaded machine | A killed process closed a data link over 300 ms before its watches. | A list that blames only a link waits for every process to *answer*. A pause now delays that news, which is of no loss. |
| Four killed within 17 ms, and the survivor told of one (seed 56946827) | Inferred from the record. Three saw the first die, answered the roll call and died. The survivor had dialled only the first, and took no notice when callers hung up. | A caller that has answered, and whose control connection ends, is called back. Every answer came along a chain of such connections, so some survivor's is broken. |
| Two sides beside an old firewall | It refused only new calls, so no watch showed it. | Soundings, below. |
| A healthy replacement is named (seed 56946478) | Both sides of a cut admitted it, and it joined the other. | None: it is on the other side. The checker now allows naming a newcomer whose first generation is a rival of the same number, and nobody else. |

One gap is left in vouching. If a process was paused before it accepted the control connection, its
watch still speaks for it while that call waits. To be missed it must then be killed, and both the
reset and the close be lost.

### Soundings

Every quarter of the timeout, each of a node's three scouts knocks on its control connection to the
next node of its first ring. When that is answered it makes a bare call, so a paused process gets
none. If the call is refused and a second knock is answered, the refusal was a firewall's. A ring
crosses any line in both directions. The sighting spreads without an alarm, and from then on
refusals count as silence. A later generation inherits it until it finishes an epoch, which takes new
calls across every line. Keeping it for good would slow every later large crash for a firewall long gone.

The first form failed 1 of 12 runs. Two survivors still had an old connection through the firewall,
accused each other's hosts for the refusals, and one was excluded for a dead link. So under a sighting
each process calls its own missing node-mates, and a refuser that is present at the roll call for a
crash is not accused.

### What 60,000 fresh seeds found

Both also fail without the changes above.

- Seed 3960710972: a firewall went up in a regroup and a third process crashed. Each end named the
  other at once, because a hanging watch of the generation before was only `unproven`. One that the
  process dialled itself now makes a refusal `disputed`, as it does within a generation.
- Seed 3960657260 is **not fixed**. A process was paused before it had any connection, and on waking
  named one that had left. That is a stated limit. But the checker expects a caller to wait for it, and
  the callers had named it lost for a dead link after their first list.

A second 60,000 found three more, which also fail without these changes and are **not fixed**. In
531476711 an objector died before it could say that it had seen the exit, so the list took the timeout.
In 531501503 a leaver's farewell was lost to a firewall's resets, and its other neighbour crashed. In
531525146 a process was cut off before it had any connection, and named those that had left since.

### What real processes found next

Each of these refused survivors that had the right to go on.

| Found | Cause | Fix |
|---|---|---|
| Seeds 266 and 552 | A crash came within a second of waking from half the pause limit, but after a regroup and whole epochs. | The pause is forgotten once a generation entered since has an epoch done. |
| `mass_crash_with_restarts`, twice on a very busy machine | Inferred: a victim called a survivor for the roll call, and died with the answer unread, which resets the watch. | Such a watch is not expected to close, once an epoch is done. |

Three more were left open, and are settled in [19-what-fresh-seeds-found.md](19-what-fresh-seeds-found.md).

- Seed 986, about 1 run in 50: sixteen of seventeen are killed amid packet loss, and the survivor is
  refused. Probably the close of a caller's watch was lost until after the list. I first blamed the
  calling back, and narrowed it; the seed failed again.
- Seed 424546829: the pause limit strikes 22 of 35 during a partition, and running processes are named
  by their own side. It failed 8 of 8 both before and after these changes.
- Seed 424546961: 8 of 16 pass the pause limit. The rest go on, but a launcher exits with 1 where the
  scenario expects 0. It too failed 8 of 8 before and after.

On the last code, 999 of 1,000 fresh random runs passed, and 59,999 of 60,000 simulated ones. **Not fixed:**

- Seed 510147661 (10 of 14 replays, and 6 of 14 before): a replacement is admitted from behind a cut,
  and named just after it heals. The generation seems to have spent nearly the timeout in that cut. The
  checker dates a generation from the return of `regroup()`, and so sees no cut in it. (Since corrected.)
- Simulator seed 2532222854: a node sleeps while both ends of a dead link give up on each other. On
  waking its processes adopt different ends' lists. That seed passed before these changes.
