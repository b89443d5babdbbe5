# Bug 324: a detached program that has yet to join goes unseen (open)

**Found by** a developer, while mending bug 320.

**How it shows.** A wrapper starts the program in a process group of its own, with inherited descriptors closed, and exits with 0 at once. `relay run` exits with 0, and the program then can't join.
`known_bugs.324-detached_program_goes_unseen` shows it.

**Cause.** Nothing ties that process to the rank any more, so the rank looks like one that does not use Relay.

**Not tried.** The launcher could adopt orphans with `PR_SET_CHILD_SUBREAPER`, and fail if it has any and no rank has joined. That changes the parent of every daemon that a rank starts.
