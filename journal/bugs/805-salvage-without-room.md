# Bug 805: no room for half a phase cost the commits

**Found by** an independent check of the committed state.

**How it showed.** After a loss in a resumable phase, all survivors were refused memory at once, and the job was aborted.

**Cause.** A salvage packs the part beside the container and the last commit. A refusal was an error, though a salvage only saves work.

**Fix.** The part then counts as lost in that attempt, and its share is done again. A salvage also shows signs of life now.

**Left.** Only plain arrays give back their memory while they are packed. The manual now states the room that a salvage takes.

**Test.** `state.events.NoRoom`.
