# Bug 148: on a slow network, an agent could take a timeout to leave

**Found by** the simulator.

**How it showed.** In about 1 of 5,000 simulated jobs with a round trip of a tenth of the timeout, one agent ended a timeout and six round trips after the job. Nothing was lost.

**Cause.** A call that was made before the round trip was known replaced the connection while the farewell was on its way. The peer had the farewell, took the reset for the hang-up, reset its own
connection and ended. The leaver had seen neither an acknowledgement nor an orderly close. To it that was the same as a firewall that rejects, behind which the peer still needs the farewell.

**Fixed.** A peer that has the farewell, and finds that connection reset, says so on its own connection before it lets go of that.

**Tests.** `Detector.TellsALeaverWhoseConnectionIsResetThatItsFarewellCame` and `Detector.AndTheLeaverThenWaitsForItNoLonger`. Seed 3870, which showed it, passes.

**Cost.** The agents have one more message, `FarewellHeard`. It is sent only after a reset, and only once, so the leaver still waits if it is lost.

**Attempt to break it.** 52 drawn jobs with 176 faults under pause limits, and one scripted job shaped after this bug, broke no promise.
The bug was a rare seed of the simulator, so that shows no harm from the fix, and does not show that it works.
