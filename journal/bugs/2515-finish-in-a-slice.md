# Bug 2515: `finish()` inside a slice hung the job

**Found by** a model that tested as a new user.

**How it showed.** Each of 22 slices asked a gather and called `finish()`. Four processes waited for ever.

**Cause.** Those with fewer slices called it less often, and went on to the end of the resumable phase. Only the calls of the `State` were refused in a slice.

**Fix.** The `Updates` knows when a slice is being made, and `finish()` throws `MisuseError` there, however the slices are spread.

**Test.** `CalmOrNot.ASliceCanNotFinishThePhase`. **Cost:** none.
