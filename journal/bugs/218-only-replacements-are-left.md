# Bug 218: a majority of nothing but waiting replacements can't go on (open)

**Found by** someone attacking the fix of bug 186.

**How it showed.** On three hosts with `--restart`, one rank crashed. All ranks of two hosts crashed after the list, and were restarted. The third host's launcher died as the next generation began.
The four replacements got `NotAdmitted`, and the job ended with an error. At 65b7d43 they finished from the directory.

**Cause.** The fix of [bug 186](186-second-crash-in-no-list.md) keeps replacements waiting through the interim. Their nodes vote there, but only a member can ask for the next regroup.

**Why that fix stays.** This takes the loss of every process of half the nodes between a list and the regroup, and then another fault within the interim. It ends promptly with an error. Bug 186 took
two crashes a second apart, and could lose a rank's work in silence.

**A try that was undone.** Once no member of an interim was left, an agent with waiting replacements asked for the regroup itself, unless a member had left on purpose. A succession could then have only newcomers.
The case below finished in 3 runs of 3, and a minority was still turned away. But the simulator said that a minority had formed a generation: in mixed seed 2846005072, at 10 s and signed, and in 9468 with silent cuts.
Its checker counts the voters from the first member's request, and there is none. In the first seed, the only other agent had left with a farewell, so the quorum looks right. The second was not traced.
So the rule against two sides could not judge such a regroup, and that is too much to risk for a job that now ends promptly with an error.

**Left to try.** The same again, once that checker can count the voters of a regroup that no member asked for, and a second reader has agreed with it. A story should then try it beside cuts.

**Test.** `known_bugs.218-only_replacements_are_left` is expected to fail.
