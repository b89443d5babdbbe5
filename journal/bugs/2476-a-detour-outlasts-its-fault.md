# Bug 2476: a detour outlasts its fault

**Found by** reading, for short conveyors, and by a model that tested the fixes of the storms, for computing programs.

**How it showed.** Conveyors that lived under a second never left a detour. And if a path healed while both programs computed, its third still refused to be drained.

**Cause.** A new link tried the direct path only after its detour had stood for a second. A link drops its old connection only when its program calls Relay.

**Fix.** Every 3 s, one call tries the direct path beside its detour. The control thread resets a detour that has been replaced for a second.

**Test.** `KeptConnectionTest.LinksThatAreSoonOverFindOutThatThePathHasHealed` and `LinkKeeperTest.ADetourEndsWithTheFaultThoughBothProgramsCompute`.
