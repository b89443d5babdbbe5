# Bug 218: a majority of nothing but waiting replacements can't go on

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

**Fix.** That patch is back. The checker was what was wrong: it now counts the voters of such a regroup from the time when every member could be named, since no agent asks before that.
The ballot and its quorum are those of any regroup, and `allow_minority` never applies. A failure that ends the job, such as an abort, still turns the replacements away.

**Cost.** None is known.

**Tests.** `test_a_majority_of_nothing_but_waiting_replacements_goes_on` and the two after it in `tests/launcher/test_recovery.py`. `sim.only-replacements-are-left` tries it beside cuts.
