# Bug 910: a drain took away the only copy of an input

**Found by** an independent check of `relay-kmer`.

**How it showed.** The only host that had some reads was drained, and its launcher exited with 0. The job then failed, since
nobody could read them.

**Cause.** A drain knew only of commits. A program could not say that its host was needed for anything else.

**Fix.** Before a process leaves on notice, it asks `RegroupOptions::objection_to_drain`. An objection counts as a failed hand-over, so after five the drain is called off, and SIGTERM becomes a loss.
`relay-kmer` objects if it has an input that nobody who stays is known to have (`input/last_copies.cpp`).
A plain flag for a needed host was weighed. It would either let two hosts leave together with both copies, or refuse each of them alone.

**Cost.** The plan of a hand-over lists the leavers, which changes the protocol. Each try costs the job a regroup. A drain before the inputs have been compared, or to newcomers alone, takes a second try.

**Test.** `LastCopies` in `tests/kmer/hosts_test.py`.

A check of the fix found two faults. A host that had not yet looked for its inputs did not object, and now does. And while a pipe was copied nobody knew who had the other files, so every drain was called off. That is now found out first.
