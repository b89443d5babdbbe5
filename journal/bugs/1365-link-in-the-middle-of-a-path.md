# Bug 1365: another user's link in the middle of a path was followed

**Found by** reading the fix of bug 1034.

**How it showed.** With such a link at `/tmp/way`, a job with the directory `/tmp/way/on/saved` wrote its commits where the link led.

**Cause.** `follow_output_links` judged only the last name. So it was for statistics and the outputs of `relay-kmer`.

**Fix.** It judges every link on the way, also on the way to a link's target.

**Test.** `state.cases.Strangers`.
