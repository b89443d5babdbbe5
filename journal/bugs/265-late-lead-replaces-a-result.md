# Bug 265: A lead that was named lost replaced a newer result

**Found by** an outside check against the promises, at commit 65b7d43.

**How it showed.** Rank 0's host froze as `relay-kmer` published. The others finished without it, and a second job wrote
the same files. The host woke, and the first job's dump and histogram replaced the second's. With `--parts`, its manifest did.

**Cause.** Nothing stood between the last barrier and the rename, and no check can be one step with a rename.

**Fix.** A later writer takes away the name that the earlier one renames from, as [a restore does](32-late-publish.md).
For each output the lead lists the files `.NAME.*.kmer-ready`, gives its own such a name, passes two barriers, removes
those that it listed, and renames.

- A lost lead might see one barrier end by what the others sent before. They enter the second only if it had
  named its files before their next attempt, which therefore finds them. This is by reasoning only: no test or run has needed the second.
- The list is made before the barriers, so a lost lead removes nothing of a later attempt. It is made before the naming, so
  two runs never fence each other.
- Only hidden files of the very same output are removed, and only by a run whose files are all on the disk. A long name is
  told by its hash. A file that is still being written on NFS has another suffix, and stays.
- In a sticky folder, another user's hidden file can't be removed. If it is root's or the folder owner's, its writer could still
  replace the result, so the run publishes nothing and names that file. A stranger's is ignored, since that user can replace nothing.

It is fixed. A folder that can't be listed was [bug 267](267-late-lead-without-a-fence.md).

**Test.** `kmer.faults.LateLead`.

**Cost.** One more barrier, and a listing of the folder for each output. If two healthy runs publish one name at the same
moment, the earlier can fail with a message, where both used to exit with 0. A lead that gets SIGKILL while it publishes leaves
its hidden files until that name is next written on that disk. In a sticky folder, those of root or of the folder's owner keep other users
from that name until they are removed.

**Attempt to break it.** The lead was frozen at the listing, at links and at renames, with one file, with parts, without nameless files, with a name of
255 bytes, and with the others cancelled: no newer result changed and no hidden file stayed. 56 legal runs with odd names and folders worked, and
32 runs with 98 faults found nothing. Two faults showed. A lead whose user was root or owned a sticky folder still replaced another
user's newer result, which is now refused as above. And Ctrl-C left the hidden files, so SIGINT, SIGTERM and SIGHUP now remove them first.

**Attempt to break it.** This was the second. Ten kinds of folder (with access lists, a group, and modes 0300, 0733 and 1733) under four umasks, another user after a kill, three runs at once and three signals gave no wrong result.
A signal that came while a file got its hidden name left that file, in 6 of 6 runs. The signals now wait until it is entered for removal
(`test_nor_does_one_that_is_interrupted_as_it_names_a_file`), so on a disk that hangs just then, only SIGKILL ends the lead.
