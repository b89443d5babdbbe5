# Bug 2635: a process in two jobs can't give each an unnamed `Checkpoints`

**Found by** a model that tested the clients and libraries.

**How it shows.** A process that is in two jobs is refused if it makes an unnamed `Checkpoints` for each before it uses either.
It fails as `misuse`, with "the job has more than one Checkpoints".

**Not mended,** for lack of time. The cause comes from reading, and the fix has not been tried.
`take_name` counts the unused `Checkpoints` of the whole process. It should skip that early look in a process that is in several jobs.

**Case.** `tests/known_bugs/state/two_jobs_share_the_rule_for_names.sh`.
