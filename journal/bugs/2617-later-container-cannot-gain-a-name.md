# Bug 2617: a job that resumes can't name a later container

**Found by** a model that tested Relay as an operator.

**How it shows.** A job that resumes can't give a name to a container that `keep_new_containers()` added without one.
The job fails as `misuse`. The commit stays good.

**Cause.** A later container had to have the label that the commit has in its place, and a name changes the label.

**Fix.** One that was saved without a name may gain one, unless the commit has that name in another place. A name can't be changed, since it is all that tells two stages apart.

**Test.** `state.cases.LaterContainers`, `test_a_job_that_resumes_may_give_one_a_name_but_no_other_after_that`. **Cost:** none.
