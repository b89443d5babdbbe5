# Bug 2543: `--key-file ""` turned encryption off in silence

**Found by** a model that tested encryption and builds against their specifications.

**How it showed.** With an unset shell variable for the value, the job exited with 0 and committed in the clear. Another check found that blanks after a secret made it another secret.

**Cause.** The flag set its variable, and an empty variable counts as unset.

**Fix.** Every flag of every program refuses an empty value, in `cli::parse`. An empty `RELAY_KEY_FILE` is refused too. A secret is trimmed as a key is.

**Test.** `encryption.settings`.
