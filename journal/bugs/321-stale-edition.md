# Bug 321: a stale edition of the statistics replaced the final one

**Found by** a tester of the operator's tools.

**How it showed.** Rank 0 left to shrink the job, and the rest regrouped and ended within a second. Rank 0 then wrote generation 0's edition. Through a symbolic link that replaced the final one,
and could say `done` for a failed job. In a stream it came last, and `relay report` took it. Also, a replacement that came and left between the first and the last generation could have no row.

**Cause.** Editions were compared only where the file is replaced by renaming. A summary that was made late knew only the first and the last roster.

**Fix.** A file behind a link is locked and compared too. `relay report` takes the highest edition of the stream's last job. From its second regroup on, a process keeps a summary, and an agent keeps the members of all generations.

In the same run rank 0 was `reported: false`, even in a plain file. The store of bug 140 mends that on one host. If the last writer is on another, it is what is left of that bug.

**Tests.** `Summary.AStaleEditionDoesNotReplaceALaterOneThroughALink`, `test_unless_an_earlier_one_of_that_job_tells_more` in `insight.stats`, and `launcher.test_endings.PassingMember`.
The first was seen to fail with the comparison behind a link taken out. It does not try the lock.

**Attempt to break it.** 400 random endings counted nothing twice. An earlier generation's file stayed if the last writer called `exit()`, which is mended under bug 140.

**Cost.** Only with `RELAY_STATS`: a row for each member in each agent, and after two regroups in each process. That is a few hundred bytes a member.

**Left.** The stale edition is still last in the stream itself, so another reader must go by `edition`. A writer that is itself a replacement had no rows for those that had gone before it joined ([bug 386](386-replacement-lacks-earlier-rows.md)).
