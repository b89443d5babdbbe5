# Bug 84: a part was salvaged after its operation had thrown

**Found by** someone who was not recorded.

**How it showed.** An operation changed its value and threw, `make` caught that, and a loss outran the abort. The update
then counted twice.

**Cause.** The salvage took the part as it was, and the update had no receipt.

**Fix.** A process whose `Updates` gave up for an error of its own salvages nothing, so its part goes back to the last
commit.

**Test.** `state.cases.Restores`.

**Cost.** None.
