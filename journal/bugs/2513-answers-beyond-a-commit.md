# Bug 2513: a gather's answers were missing after a loss, if they were taken after a commit

**Found by** a model that checked records of jobs against the promises.

**How it showed.** Each round asked, and the next one took the answers. After a kill it got none, and the result was 2000 for 3000.

**Cause.** A commit does not keep answers, and no later attempt asks those questions again.

**Fix.** `take_answers()` throws if any was asked for before the last commit, in a calm run too. Answers can't be kept instead: they belong to the process that asked, in its order, and after a loss there are other processes.

**Test.** `CalmOrNot.AnswersMustBeTakenBeforeTheCommit`. **Cost:** a phase must call `finish()` and take its answers itself, so the slices of a resumable one can't usefully ask.
