# Bug 2408: a commit of slices forgets the values that they were made with

**Found by** a model that tested committed state.

**How it showed.** A salt was drawn before the call. The retry drew another, and got 200 keys for 100.

**Cause.** Nothing recorded the values at the call.

**Fix.** The commit and each snapshot have their digest. A retry with others starts the phase again.

**Test.** `state.halves.StartsAgain`.
