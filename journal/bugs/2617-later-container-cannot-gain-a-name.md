# Bug 2617: a job that resumes can't name a later container

**Found by** a model that tested Relay as an operator.

**How it shows.** A job that resumes can't give a name to a container that `keep_new_containers()` added without one.
The job fails as `misuse`. The commit stays good.

**Not mended.** The cause comes from reading, and no fix has been tried.
`is_same_container` demands equal labels, and a name changes the label. It should accept any where the saved container has neither.

**Case.** `tests/known_bugs/state/later_container_cannot_gain_a_name.sh`.
