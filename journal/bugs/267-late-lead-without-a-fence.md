# Bug 267: Where the fence against a late lead did not hold

**Found by** someone who was not recorded.

**How it showed.** As [bug 265](265-late-lead-replaces-a-result.md), in a folder that may be written but not read.

**Cause.** Such a folder can't be listed, so the lost lead's hidden file was not found.

**Fix.** Once its file has its hidden name, a writer leaves an empty note with the file's tag in the folder `.NAME.kmer-writers`, which all
may list. It does so whenever the mode or an access list may keep some writer from listing, even if it may list itself. A later writer
fences the files that the notes name. The data stays outside, so whoever owns that folder can't swap it. The folder goes by `rmdir`, which fails
unless it is empty, so a late lead takes no other's note away. One fixed name for the file itself would not do: a late lead would rename its successor's file.

It is fixed.

**Spares.** It was also feared that spares might take over from all working processes, whose barriers would then prove nothing. They can't:
`Succession::fits()` demands a survivor, and only agents with members vote. Two runs tried it, with rank 0's host frozen, the other ranks
killed or stopped, and a spare on each host. The spares published nothing. Nobody named rank 0 lost and no launcher returned, and the
job went on when the host woke. Such a job is still running, and it replaces the result of one that overlaps it, as any job that ends later does.

**Test.** `kmer.faults.LateLead`.

**Cost.** In such folders, a hidden folder for the moment of publishing. A user who may write there can put something else under that name,
and the run then fails and names it. A folder whose mode is changed between the two runs may still hide the first.

**Attempt to break it.** Ten kinds of folder (with access lists, a group, and modes 0300, 0733 and 1733) under four umasks, another user after a kill, three runs at once and three signals gave no wrong result.
A signal could leave a hidden file, which is mended under bug 265. In a sticky folder, a hidden file of root or of the folder's owner makes another user's run refuse, as is meant.
Under `umask 777`, a run that needed notes exited with 1 and left their folder with mode 0, which failed later runs for that name. The mode was set through a descriptor that could
not be opened. It is now set first, and a closed folder that is empty is removed, as after a kill between the two steps. In a sticky folder, only its owner can do that.

**An attempt to break the umask's mend.** 64 rounds of three writers at once, under four umasks, found nothing.
