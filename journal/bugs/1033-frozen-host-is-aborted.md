# Bug 1033: a frozen host that woke inside a commit was told `aborted`

**Found by** an independent check of the clients' records.

**How it showed.** The rest had named it and gone on. Its processes got "taken over by another job", and no list.

**Cause.** They met the new claim before their agent had learned anything, and aborted their side.

**Fix.** A claim of this very run that the process has not heard of means that it was left behind. It then only fails the generation, and gets what its agent
finds: `excluded`, or `lost` while the cut lasts. If its side regroups, the restore aborts.

**An attempt that failed** kept that note with the `Checkpoints`. A program that makes one in each attempt regrouped for ever, as `state.cases.Fence` showed.

**Cost.** None.

**Test.** `launcher.test_checkpoint_folders`. It needs the cut to last, since an agent that reaches the others heard of its exclusion first.
