# Bug 190: a cut of just under the timeout had the host named (open in large jobs)

**How it showed.** At a timeout of 30 s, a cut of 29.3 s had the host named, once after 28.95 s. One of 27 s did no harm.

**Cause.** The clock ran from the host's last answer, which could be a keepalive interval older than the cut: a tenth of the timeout, and at least a second.
And it took up to a second more to see that a cut had healed.

**Fix.** In a job of up to 257 agents:

- The kernel probes each second at any timeout, so a cut begins at most 1.125 s after the last answer. The agent looks after each probe, since later data hides the answer.
- A peer is given a margin of 1.275 s beyond the timeout. During it, it is called and probed every 0.15 s, and once more just before the end. Setting `TCP_KEEPIDLE` again makes Linux probe at once,
  and the simulator's TCP now does the same. That is how a paused peer answers in time.
- So that the news still comes within the timeout plus 2 s, complaints settle in 0.15 s. Losses still have 0.3 s.

**Tests.** `sim.cut-just-under-the-timeout_*` cut a host, running or paused, for up to a millisecond less than the timeout, in four manners. Without the fix 149 seeds of 200 fail
at 2 s, and 135 at 30 s. With it, none of 6,000 did. `Detector.OutlastsTheTimeoutByTheGapBetweenProbesAndOneCall` bounds the margin on both sides, and `sim.split-heals-at-the-margin` heals as it runs out.

Two tests were replaced, since no detector can name for 0.1 s over the timeout and never for less than it, unless it knows to 0.1 s when the cut began. `fault.cut-heals-just-too-late` still heals 0.1 s after
the last moment at which a host can time out, which is now 1.3 s later. `Detector.ASlowNetworkAddsToTheTimeoutOnlyWhileItIsSlow` compares with a network that was always fast, to the same 0.1 s.

**Cost.** A lasting cut is told up to 1.6 s after the timeout, where it was 0.4 s. That leaves less room for overlaps: a split that heals just as the margin ends was told 0.03 s late in 1 seed of 6,000.
At the default timeout there are three times as many probes, and an agent looks at each peer every second.

**Tries that failed.** The margin alone, with the usual calls, still named in 2 to 14 seeds of 100, and made the news late in about 1 seed of 15,000 where a cut healed within it.

**Left to try.** A larger job is as it was: with probes a tenth of the timeout apart it can't afford the margin, and 1,000 agents on one machine would send a million probes a second.
Each agent could probe a few peers that often, and tell the rest when a host fell silent. That would not cover a single dead link. `known_bugs.190-seed_1` is expected to fail.
In a smaller job, by reading, the last second can still be lost if the probe before the cut was lost, or if data comes through a one-way cut in the quarter second between an answer and the look at it.
