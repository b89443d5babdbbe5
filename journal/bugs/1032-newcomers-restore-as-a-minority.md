# Bug 1032: newcomers alone restored as a minority

**Found by** a comparison of the rules for newcomers with the code.

**How it showed.** With `allow_minority`, a host that had just been admitted and then lost the others went on from its copies. It could take the directory from them.

**Cause.** A restore did not know how its generation had formed.

**Fix.** The roster says so, and a restore of only newcomers then fails. Leavers in such a job stay until an heir has restored.

"New" now has one meaning, `Custody::is_new`: admitted at a regroup, and not yet through a restore. `Store::is_new` is the same for one store, and one line clears both.
They replace `has_restored`, `is_latecomer`, the tracker's own flag and the test by the directory's proof. `is_host_new` stays, as a fact about a disk, and
`first_generation` only to find the eldest witness.

**Cost.** Such a job must be started again.

**Test.** `launcher.test_catching_up`.
