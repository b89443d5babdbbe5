# Bug 2414: commits that are confirmed after a bit has flipped can't be restored

**Found by** a model that tested leads from a reading of the code.

**How it showed.** One bit of an old file flipped. Four later commits were confirmed, and the last could not be read.

**Cause.** A file was linked if its size and time were unchanged.

**Fix.** Each commit reads what it needs of the file past the page cache, compares that with memory, and writes it afresh if it differs. So a commit of small changes now reads the whole state from the disk. To check a share each time would confirm commits that can't be restored.

**Test.** `state.disk.Disk`.
