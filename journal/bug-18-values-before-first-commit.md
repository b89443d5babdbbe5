# Bug 18: a job that committed nothing planted its values in the next

**How it showed.** A job with seed 1 was killed before its first commit. The next had seed 1 in its value and seed 2 in
its table.

**Cause.** The first restore wrote a commit with the values and without the containers.

**Fix.** That commit is held only in memory, and is restored only if a resumable phase has salvaged something on top of
it. It then has to be whole, so it has the containers too: otherwise a resumed first phase would mix the first attempt's
values with a later one's containers.

**Test.** `state.cases.Restores`.

**Cost.** The first restore saves and copies the first state, which takes the time and the memory of a commit.
