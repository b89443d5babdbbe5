# Bug 185: a crash was not told while most agents are paused (open)

**Found by** an outside check against the promises, at commit 3bbd24f.

**How it showed.** In a job of two launchers the first was paused, and a process on the second host was killed. Even its neighbour there was told only when the first woke.
In an independent check only the first of six hosts was paused, and in 4 of 15 runs the news waited too.

## One paused host

**Cause.** All that ran had voted for an epoch's end, so the paused host might have told `done`. The others could not say `failed`, and did not know that they might say `done`.

**Fix.** They may: an epoch is *complete* once all have closed it and every item is delivered, and a vote in the last wave shows that. Ledgers and reports now record it.
If a quorum has voted and one knows the epoch complete, it is ruled done without the paused, who can't have told `failed` without a decision. The next epoch fails.
Under `Ending::when_quiet` one balanced wave proves nothing, so the witnesses now vote in a wave of their own.

**Cost.** An epoch with items that ends when quiet takes one more round trip to at most 16 nodes. The protocol changes.

**Tests.** `AsAnEpochEnds` in `launcher.test_paused_host` pauses the root after each of its turns. Without the fix, one turn of each kind of epoch held the news back. The Spin model has the rule, and `model.catches_any_vote_is_proof`.

## Most paused

**Cause.** It was the price of [bug 60's fix](60-two-lists.md): agents that are no quorum without the paused told only what had been decided.

| Attempt | Result |
|---|---|
| Tell a list of exits at once | 491 of 18,389 exhaustive simulated runs broke a rule. |
| And have a later proposer adopt that ruling, even if agents have died since | None did, but a third more regroups were refused. |
| **Announce it first, and tell it once all that run have announced the same and every paused agent's kernel has it.** A later proposer adopts the list, and names the hosts that are lost since, which the next list has. | Told after 1.8 s. In 13,413 exhaustive runs, 1,044 regroups were refused with it and without. |

In 75,000 runs of the story `faults-beside-a-paused-majority`, no decision differed from a list that its teller had announced. In 20,000 of them 4,324 regroups were refused, against 4,306 without the fix; single seeds change both ways.
By reading, a teller can still lose its place if a reset discards its unread announcement, and it is itself paused when the others wake.
So can one that wakes to a paused majority whose ballot a reset has discarded.

**Cost.** Exits on the paused hosts come in the next list, as they do beside a paused minority.

**Tests.** `UnderAPausedLauncher` in `launcher.test_paused_host`, `fault.agent-stopped-on-most-beside-crash`, and that story.

## Open

The news still waits for a paused majority if a whole host is lost, since only a decision may take its vote, or if a ballot had begun.

It also waits for a crash that comes once all that run have voted for the epoch's end. Take two runs in which the paused agent's processes are paused with it. In one they were told `done` just before, and in the other they were not, and the
paused majority has just ruled the epoch failed. Those that run have heard the same in both, and P6 demands different outcomes.

Above 17 nodes, an invited witness of an empty epoch votes without proof. A root that is paused within 0.1 s of inviting still holds the news back.

Seed 8300082571, at 30 s and signed, is that too. The first of two agents decides alone, and is paused before it has sent the decision. The other has promised, so any list of its own might be contradicted, which would cost its place.
It waits until the pause limit, 18 s longer than a cut that had just healed allows.

**Test.** `known_bugs.185-crash_beside_paused_launcher` kills a whole host, and is expected to fail.
