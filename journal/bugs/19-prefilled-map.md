# Bug 19: keys from before the restore stayed beside the committed ones

**Found by** the review of commit 149963b that made the first list of bugs.

**How it showed.** Each attempt put 12 keys of its own into a map before the restore, and had 24 after it.

**Cause.** The restore only inserted.

**Fix.** It empties a map first. That is right for a resumed first phase too, since [the first state is now
saved](18-values-before-first-commit.md).

**Test.** `state.cases.Restores`, for a plain phase and a resumed one.

**Cost.** A map that had keys loses the room that it had reserved.

**Attempt to break it.** 36 runs with prefilled maps and arrays, resumable phases, and kills at random times gave exact
contents.
