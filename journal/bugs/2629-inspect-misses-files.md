# Bug 2629: `relay inspect` names only the first bad file of a part

**Found by** a model that tested Relay as an operator.

**How it shows.** `relay inspect` names only the first damaged or missing file of each part.
Of four missing files, one is named. The exit code is rightly 1.

**Not mended.** The cause comes from reading, and no fix has been tried.
`CommitReader::for_each_section` stops at the first bad shard. `Verifier::read_parts` should then check the others against their checksums.

**Case.** `tests/known_bugs/state/inspect_misses_files.sh`.
