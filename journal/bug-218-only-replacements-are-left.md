# Bug 218: a majority of nothing but waiting replacements can't go on (open)

**Found by** someone attacking the fix of bug 186.

**How it showed.** On three hosts with `--restart`, one rank crashed. All ranks of two hosts crashed after the list, and were restarted. The third host's launcher died as the next generation began.
The four replacements got `NotAdmitted`, and the job ended with an error. At 65b7d43 they finished from the directory.

**Cause.** The fix of [bug 186](bug-186-second-crash-in-no-list.md) keeps replacements waiting through the interim. Their nodes vote there, but only a member can ask for the next regroup.

**Why that fix stays.** This takes the loss of every process of half the nodes between a list and the regroup, and then another fault within the interim. It ends promptly with an error. Bug 186 took
two crashes a second apart, and could lose a rank's work in silence.

**Left to try.** An agent that has only waiting replacements could ask for the regroup itself. That was not built.

**Test.** `known_bugs.218-only_replacements_are_left` is expected to fail.
