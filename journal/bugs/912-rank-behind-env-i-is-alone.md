# Bug 912: a rank behind `env -i` is a job of one (open)

**Found by** an independent review of open faults, as what [bug 892](892-unknown-launcher.md) left.

**How it showed.** Under `mpirun -n 2 env -i`, each rank had a job of size 1, and the exit code was 0.

**Cause.** The rank has no variable to go by. It looks like a helper that a rank starts with a clean environment, which is meant to be alone.

**Fix.** None was found that keeps such a helper working.

**Cost.** None so far.

**Test.** `known_bugs.912-rank_behind_env_i_is_alone`, expected to fail.
