# Bug 437: `relay-kmer` took a flag for a file's name, and a name for a list

**Found by** a tester of the operator's tools.

**How it showed.** With an unset variable, `--checkpoint $DIR --clean` wrote an uncleaned graph and a folder named `--clean`, and exited with 0. An input named `[r.fa]` was read as `r.fa`.
With `--parts`, a name that is not UTF-8 failed after all the work.

**Cause.** CLI11 gives an option the next word whatever it is, and splits a word in brackets. The manifest is JSON.

**Fix.** A name that starts with `-` is refused, with advice to write `./` before it. A word in brackets gets that by itself. The name for `--parts` is checked at the start.

**Tests.** `kmer.errors`: `test_a_flag_in_place_of_a_name` and the two after it.

**Cost.** An output whose name starts with `-` needs the `./`.

**Attempt to break it.** Seven more odd command lines showed that `-o` lacked the check. It has it now.
