# Bug 2615: `relay-kmer` refuses a read-only checkpoint of 08f545a7

**Found by** a model that tested Relay as an operator.

**How it shows.** `relay-kmer unitigs` refuses a checkpoint of 08f545a7 that is read-only.
It exits with "is read-only, so it can't record that its commit is now graph's". 08f545a7 restores it.

**Not mended.** The cause comes from reading, and no fix has been tried.
`checkpoint_options` gives a name, so `Directory::give_name` must write. `relay-kmer` compares the reads by itself, and could skip that record.

**Case.** `tests/known_bugs/kmer/old_checkpoint_must_be_writable.sh`.
