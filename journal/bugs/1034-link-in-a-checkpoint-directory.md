# Bug 1034: another user's link led commits elsewhere

**Found by** reading, after bug 896.

**How it showed.** With a link at the directory's name in `/tmp`, or at a subfolder's name in a team's directory, a job wrote its commits where the link led.

**Cause.** Only the commits and the claim had to be the user's own.

**Fix.** The directory's links are followed as those of any output are, and a name's subfolder must be the user's own.

**Cost.** None.

**Test.** `state.cases.Strangers`.
