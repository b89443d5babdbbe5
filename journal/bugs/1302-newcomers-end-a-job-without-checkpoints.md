# Bug 1302: new hosts could outvote a job that has no `Checkpoints` (open)

**Found by** a review of [bug 836](836-new-hosts-outvote-the-job.md)'s fix.

**How it showed.** Three hosts joined a job of two and died. The two were refused their regroup. So was the only host of a job after a lower one had returned and died.

**Cause.** Only jobs with a `Checkpoints` limited their admissions, or had a [probation](../1000-newcomers-are-on-probation.md), since only a commit ended that.

**Fix.** All jobs do. Without a `Checkpoints`, probation lasts for one generation, and a host counts as untried until it has seen an epoch done.
After three failed admissions in a row, one regroup admits no new host. Counting all since the last progress would bar hosts for good from a program that never reports any.

**Cost.** Such a job at most doubles its hosts in a regroup. The rest wait for the next, and the job does not stop for them.

**Open.** A regroup that is told to wait for replacements gets all that come for its empty seats, since no commit would bring them in later, and the program may need its size.
If they are most of the job and die, it has no quorum.

**An attempt that failed** gave the old hosts more votes than all such replacements together. With one old host and two replacements, three jobs each:

| Who is killed | One vote each | The old host outweighs them |
|---|---|---|
| Both replacements | 0 finish | 3 finish |
| The old host | 3 finish | 0 finish |

So it trades a double failure for a single one, and for as long as the generation lasts, since voters are fixed within it. It was not kept.

**Two runs that look alike.** Behind a cut, the old host sees just what it would if both replacements had died, and they see what they would if it had. If each went on, there would be two next generations.
So only one of the two losses can be outlived. To admit the replacements in steps only moves the moment from which they vote.

**Test.** `launcher.test_stateless_newcomers`. `known_bugs.1302-awaited_hosts_outvote_the_job` is expected to fail.

**Open.** It needs `--replacement-wait`, there is no commit to lose, and most hosts have died. Other weights only trade one loss for another. Its case is `tests/known_bugs/launcher/awaited_hosts_outvote_the_job.sh`.
