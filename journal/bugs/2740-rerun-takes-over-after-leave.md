# Bug 2740: a rerun took over a running job that node rank 0 had left

**Found by** a model that read the code. Another reproduced it.

**How it showed.** Two of three hosts called `leave()`, and exited with 0. They were started again with `--resume=any --min-nodes 2`, began a new job, and took the directory from the third.

**Cause.** Node rank 0 tells all launchers when it ends well, and they then stopped calling the rendezvous. So nobody told its next launcher of the job.

**Fix.** That word counts only while the roster has node rank 0's processes. A job that has gone on without them calls as after any loss.
A tester then started the rerun before that regroup. So in a job with a directory the word does not count at all, and a launcher calls for as long as its processes go on.

**Test.** `test_a_rerun_finds_it_after_node_rank_0_has_left_it_and_ended_well` in `launcher.test_reruns`.
