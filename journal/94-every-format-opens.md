# Every stored format opens directly

## The problem

Commit bba8e21 refused the directories and `relay-kmer` checkpoints of commit 149963b, since their label did not stand for sizes.
[Lists of fields](93-listed-fields-and-labels.md) change the label again, and would have shut out a second release's data.

## Options

| Option | Why not, or why |
|---|---|
| `relay migrate DIR` | The tool does not have the program's types, so it could only mark a commit as unchecked. It also writes, so it needs a claim, a safe order of renames, and a writable directory. |
| Keep format 2, and add the descriptions at its end | Every new commit would carry a guessed label for ever, and an old release would read it without the new check. |
| **Read all three, write the third** | The shards never changed, so only the manifest has three readers. A restore writes nothing, so a kill loses nothing, and the next commit replaces the old one as any commit does. |

A program works out the label that each release would have given its types, and a commit passes by any of them. So the
probing of format 2 stays, in `old_labels.hpp`, and runs only when a `State` restores. The search for padding was deleted at
first. [A check](verification/stored-types-and-formats.md) then had an edited class restored as garbage, which format 2's own release refused, so it is back in `old_padding.hpp`.

## What else was in the way

- **Half a resumable phase.** Format 1 has attempts of another shape, with no digest, and is resumed under its old check of
  lengths. Format 2 digested structs by their bytes, so only its keys and numbers are compared. The same rule opens the halves of commit 3bbd24f, which were refused.
- **`relay-kmer`** of format 1 knew the reads by their sizes and ends ([bug 16](bugs/16-input-known-by-its-ends.md)). Such a
  checkpoint is taken under that check, with a notice. A later one can't pass by it, since its hash is of the content.
- **Python** kept its signed counters as unsigned ones in format 1, so their labels are those of the unsigned types.
- **Labels used the hash that chooses a key's owner.** A new owner hash would have changed every label and digest on disk. They
  now use `stored_hash.hpp`. The old labels also digest the names `ArrayPart`, `HashMapPart`, `KeptValues` and `Named`, so those must stay.

## Does a directory depend on who owned a key?

A whole commit does not. A shard names its keys, and a restore deals them out by the rule of the day.

Half a resumable phase does. Its receipts say "owner 3 of 5 has the first 17 updates of this slice", and only the rule of
that attempt tells which those were. So format 3 gives each attempt an `owner_rule`, which is empty for the rule of all three formats.
A new rule needs no new format: it writes something there, and keeps the old `owner_among()` for attempts that have nothing.
The `half` directories of `tests/state/formats/` show whether it does.
