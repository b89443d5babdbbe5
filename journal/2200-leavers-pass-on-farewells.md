# How does the heir hear a farewell across a dead path? The other leavers stay on as thirds

**The problem.** Hosts that hand over count against the quorum until their farewells are heard. [Bug 2043](bugs/2043-a-leaver-bridges-for-a-leaver.md) had a bridge with notice wait its turn.
One that called `leave()`, or that nobody had yet asked for a detour, still took the only path away, and the heir was refused with the only copy.
On real processes that ended the job in 4 runs of 8 (`test_an_end_and_its_only_third_call_leave_together`), and in none of 24 since.

**The rule.** A host that has handed over says farewell at once, and so has no vote. If the rest would have no quorum without the other leavers' farewells, it then stays as a third, and passes those on.
It goes when it has them all, when a host that stays has had a direct answer from each of those leavers, or after 20 s.

Refusals in the story `leavers-beside-a-dead-path`, as each part was added:

| Step | Refused | What was left |
|---|---|---|
| Before | 54 of 500 | |
| Pass the farewells on | 3 of 500 | A leaver whose last epoch was halted needs a ruling to learn that it was done, and so needs the path itself |
| Serve as a third too, until the next generation | 0 of 2,000 | 53 of 68,000 mixed seeds had a leaver linger beside a stalled process, on a sound network |
| Go once a host that stays hears from the leavers | 3 of 3,000 | A report that was sent before the path died passed for an answer |
| Only the answer to a ping counts | 0 of 19,000 | |

**What failed.** I deleted the older rule, since its story passed without it. With `--at-commits` that story then had 183 refusals in 500, where it had had 41 in 300: a bridge can make a commit that the other leaver misses.
So both rules stay. The older orders two hand-overs, and this one covers a common one.

| Option | Why not |
|---|---|
| Leavers have no vote in the generation of a hand-over | If the heir then dies, they can't go on with the state that they still have |
| The bridge puts off its farewell | It keeps its vote, and two that bridge for each other wait for each other |
| Every leaver passes on every farewell | At a job's end that is the cube of the hosts. Here it takes half of them to hand over at once, and each tells at most 8 that stay |

## A farewell that was taken for told

Seed 197829404252 then lost its heir under packet loss, with no dead path. A leaver that had lost its last third took that peer for told, so as not to wait out the timeout at a job's end. But the direct path was only slow.
That was older than this change. A host that has handed over now waits for the acknowledgement, or the timeout. The story `leavers-among-lost-packets` had 7 refusals in 2,000, and has none in 15,000.

**Cost.** Behind a path that is really dead, such a leaver's launcher may end a timeout later. The job does not wait for that. Agents have two new messages, and a farewell has a new field.

**Left.** If the bridge has gone before the other host is asked to leave, those two have a path that nobody bridges. [A drain is refused for that](bugs/2201-the-only-bridge-is-drained.md), but a SIGTERM can't be.
