# Bug 209: a short cut just after the start left a crash out of the list

**Found by** the simulator.

**How it showed.** In 1 simulated job of several hundred thousand, a cut of 0.9 s began while the agents' first signed calls were being greeted. Two processes behind it had crashed, and the list had only one.

**Cause.** The stalled call looked like one that a paused agent had left to lie. So the first answer to a probe after the cut was taken to show a pause, and the ballot went ahead without that agent's vote and report.

**Fixed.** If such a call is all that there is, it takes a second answer, at least 0.35 s after the first. By then a running agent has been called afresh.

**Test.** `Detector.TheFirstAnswerAfterACutThatStalledTheFirstSignedCallShowsNoPause`. **Cost.** An agent that is paused and loses its plain connection before it has ever signed is found to be paused up to a second later.

**Attempt to break it.** 52 drawn jobs with 176 faults under pause limits, and one scripted job shaped after this bug, broke no promise.
The bug was a rare seed of the simulator, so that shows no harm from the fix, and does not show that it works.
