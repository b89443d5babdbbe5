# Bug 1541: a large call made a pipeline a circle again

**Found by** an independent check of the amendment to [bug 1421](1421-pipeline-passes-for-a-circle.md).

**How it showed.** Three mailboxes, made in the order `work`, `sink`, `start`, each with a cap of 8 MiB. One call of `start` sent 1.6 MB to `work`, which passed copies on to `sink`.
With no fault and no circle, the phase failed with `overflow` in 13 of 15 runs.

**Cause.** While overflow memory holds a large call, all later handlers wait, in case their next call goes there too and does not fit. So `sink`, which never sends, waited for `work`,
which waited for `sink`. The tracer rightly found a circle, and raised the mark of `sink` until it met the cap.

**Fix.** Such a wait is a *precaution* until the handler has added to that memory in the phase. If a closed trail has one, no mark rises. The tracer walks it again and lets that handler
through, for the rest of the phase or until it does add there. A pause closes no trail, so it lifts nothing.

**An attempt to break it** had two precautions on one trail, of which only one was needless. The other was lifted, its large call met another, and a pipeline that had worked overflowed in 5 of 6 runs.
Until those handlers run, the two look alike. So a precaution is now lifted only under a cap: if it is the trail's only one, or less than a 32nd of the cap is free. Otherwise the mark rises, as it did before.

| Not chosen | Why |
|---|---|
| Never hold a handler that has not sent there | First calls would no longer take turns, which the amendment was for. |
| Hold them only beyond half of the cap | Two handlers with calls of 0.4 and 0.7 of a cap would overflow, and two of 0.3 could still make the circle. |
| Each process lifts its own precaution when it finds a circle | Others find the same circle and raise their marks, which keeps its items moving and so restarts its search. |

**Cost.** The protocol changes. Such a pipeline stands still for a few traces in each phase. A handler that is let through, and then does make a large call there, may not fit. It is part of a true circle then, or leads into one.
A pipeline with two precautions on a trail can still fill the cap of a later stage, which [bug 1546](1546-two-precautions.md) is about.

**Test.** `OverflowStop.APipelineIsNoCircleWithLargeCallsEither`, `LargeCallsStillTakeTurnsIfTwoPrecautionsMakeACircle` and `BothPrecautionsAreLiftedWhenACapIsNearlyFull`.
