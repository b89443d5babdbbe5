# Bug 1041: after two rolling replacements, an earlier stage's directory was refused

**Found by** an independent check of drains.

**How it showed.** The program came back to its first stage, and was aborted with "only new hosts are left". The commits stayed on disk.

**Cause.** Only a process that had restored a store renewed its claim at an admission. The first heirs had skipped that stage.

**Fix.** If no such process is left, one does it that sees a claim which was drawn in its presence.

**Cost.** Such a process lists one folder in each hand-over.

**Test.** `launcher.test_catching_up`.
