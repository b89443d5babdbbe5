# A review of the fault tests that were changed after they failed

## The problem

A test that is changed until it passes proves nothing. Someone who wrote neither the tests nor the
system held each such change against the contract.

## Verdicts

| Change | Verdict |
|---|---|
| relay-chaos: a process past the pause limit may name those that named it | Right. It is lost, and promised only `failed`. |
| Leavers are no part of a refused side | Right. But it also counted the exit of a process already named lost as witnessed, which is unsound. Corrected. |
| A spare that is not admitted records that it left | Right, but it hid a spare that gives up for no reason. That is now checked. |
| No forced hops above 64 processes | Too wide. Only one hop does not fit; two and three are forced again. |
| Rounds with a pause limit wait 1 s | A change of timing that avoided a race. Taken back. |
| A fault that overlaps the start is timed | Right, and stricter. |
| Simulator: stranded, unheard and delayed farewells | Real shortfalls, now in `docs/guarantees.md`. Only waiting for every process would close them. Each excuse covered far too much, and now covers just the processes concerned. |
| Refusals checked only after one loss, and for partitions of generation 0 | Too narrow. Now also after many losses, and in every generation. |
| A process named lost may name those that named it | Right: each side names the other. |
| Hostile: `ss` is read until all listeners appear | Right, and it now asserts their number. |
| The launcher refuses a backwards port range | Right: the same error, before anything starts. |
| LeakSanitizer's "Unable to get registers" is ignored | Right. Only that line is; a leak report has others. |
| Cluster: `fill_every_buffer` also stops once all have seen the standstill | Right. The old loop could push for ever into a target that had begun to pull. The standstill is still required. |
| Two `Handlers` tests end with a regroup | Right, and stricter. Without it every assertion holds, and the launcher rightly reports a failure that nobody recovered from. |

## What the stricter tests found

| Found by | Defect | Fix |
|---|---|---|
| The simulator, once its fakes followed `Lookout`; then `crash-behind-firewall` | **Two sides both went on.** "Every watch has closed" was also true of watches that were reset or never made. | Each successor must have closed in good order. |
| `cut-heals-just-too-late`, 2 of 24 runs | A node that came back had given up on most others and on itself. A healthy node believed it. | A list without a quorum is not taken from a process that is on it. |
| Simulator seed 150538765 | Each applicant restarted the settling of a second crash: news after 1.06 s. | Nobody is sponsored while a loss is being settled. |
| relay-chaos seed 243 | At 5% packet loss a handshake took over 3.5 s, and passed for a pause. | It gets longer if the peer finished the other handshake. This narrows the race only. |
| The independent audit | Spares on a silent host were admitted. A paused rank went unlogged amid other traffic. A regroup was reported as a broken link. | All three are fixed. |

## Two rules that changed

**Newcomers and the quorum.** They count once everyone is known to have entered the generation, and
`regroup()` waits for that. A generation that has carried an item therefore follows the contract's
rule exactly. The cost is one round of gossip, and only when there are newcomers.

**One list after accusations.** Not counting the word of an accused node's kernel would have named
a node for being paused. Instead the list needs a second roll call under the merged conclusions, so
running processes agree whatever the timing. The 150 ms for vouching stay, but now only affect which
end of a dead link is named. A cut is told a median 0.38 s after the timeout, and at worst 1.28 s
(771 survivors, on a busy machine).

## Not fixed

- A lone survivor may be refused after quick crashes. A refusal with no connection behind it can't be
  told from a firewall, and the attempt to guess is what let two sides go on. The checker still objects.
- A firewall that resets connections, together with a crash, has hosts named before the timeout. It
  can also make their processes count as exited. `crash-behind-firewall` first failed on the early
  naming, and now lets half the timeout pass before its crash.
- When the pause limit strikes most of a job (relay-chaos seed 5), the rest are rightly refused. But
  sleepers that wake give up on them, so some are told that they were named lost, and nobody goes on.
- A node that comes back is still believed if its list spares both itself and the hearer.
