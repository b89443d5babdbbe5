# Bug 2629: `relay inspect` names only the first bad file of a part

**Found by** a model that tested Relay as an operator.

**How it shows.** `relay inspect` names only the first damaged or missing file of each part.
Of four missing files, one is named. The exit code is rightly 1.

**Cause.** A read stops at the first bad shard.

**Fix.** After a part's containers, the verifier checks each shard of that part which no sound read has covered.

**Another form,** found by a model that tested the operator's tools. A commit of slices may keep the phase's start in a chain of its own, which no read of a container touches. `relay inspect` said `verified` of a backup without those files, from which no job could resume. The same rule covers it.

**Test.** `test_so_are_all_at_once_also_those_of_the_start_of_half_a_phase` in `tests/results/results_test.py`. **Cost:** a damaged part is read twice.
