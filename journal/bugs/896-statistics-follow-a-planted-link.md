# Bug 896: `--stats` followed a link that another user had planted

**Found by** an independent check of the guards against strangers and bad input.

**How it showed.** In a sticky folder that is open to all, another user's link had an empty file of the job's user replaced by a
folder.

**Cause.** Bug 90 was fixed only in `relay-kmer`. The statistics read links themselves, and never looked at their owners.

**Fix.** `src/os/output.hpp` is now the way to the outputs of the statistics, `relay report`, `relay-bench` and `relay-kmer`. It
refuses such a link, also with a slash behind it, and writes into no file or folder that may be planted.

**What is left.** As in the kernel's rule, only a path's last name is judged. The directories of checkpoints and of `relay-chaos`
do not go this way yet.

**Cost.** Statistics no longer go into another user's folder that lies directly in a sticky one.

**Test.** `insight.stats_paths`.
