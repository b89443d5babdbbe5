# Bug 364: a kill could leave a hidden part for good

**Found by** a tester of `relay-kmer`.

**How it showed.** With `--parts`, a process that was killed as it published left `.NAME.*.part*.unfinished`, which no later run removed.

**Cause.** The nameless file was linked to a hidden name and then renamed. A part's name is new in every run, so nobody looked for that one.

**Fix.** A part replaces nothing, so it is linked straight to its name. A kill can then leave a part that no manifest lists, as it always could.
Where there are no nameless files, as on NFS, a killed writer still leaves its hidden file, as the documents say.

**Test.** `kmer.faults.Publishing`, `test_a_kill_as_a_part_gets_its_name_leaves_no_hidden_file`. The injected faults that struck
a part's rename now strike its link too, so they come at the same step as before.

**Cost.** None.

**Attempt to break it.** 80 runs, 60 with a kill as they published, gave the right answer. The three faults that moved from the rename to the link still caught three planted bugs.
