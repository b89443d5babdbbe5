# Bug 2505: a key of another process went unnoticed if it was erased in the phase

**Found by** a model that tested leads in the tables' code.

**How it showed.** After many updates in place, some went to the wrong rank, and `erase_if` dropped the split counts. The phase was `done` with 990,001 keys of 1,000,000.

**Cause.** The deferred check of placement looked only at the keys that were left when the phase ended.

**Fix.** Every erasure, `clear()`, assignment and move begins with a `WalkGuard::Change`, which makes the pending check first. The next is put off only after as many keys as the part has, so this at most doubles the checks.
An operation that may return `Fate::drop` has each key checked at once.

**Tests.** `Accessors.NoRemovalHidesAMisplacedKey` and `NorDoesAnOperationThatDropsIt`. **Cost:** a map with such an operation calls `placed_by()` for every update in place.
