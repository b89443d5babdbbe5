# Bug 2405: one small piece lets three nodes of 256 take a commit

**Found by** a model that tested large jobs.

**How it showed.** An array of one total, or a change of 1%, and three lost nodes gave `the committed state is gone`.

**Cause.** Small pieces had two copies, beside five rows of parity.

**Fix.** Their copies go to the holders of those rows. [Entry 2401](../2401-one-tolerance.md) has the cost.

**Test.** `ToleranceTest`.
