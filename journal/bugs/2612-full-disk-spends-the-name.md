# Bug 2612: a full disk at the first start spends a supervised job's name

**Found by** a model that tested Relay as an operator.

**How it shows.** If the disk is full at its first start, a job on several hosts with `--resume=any` never starts again.
The first try warns and aborts. Every later one exits with "there is no job to rejoin", although the disk has room.

**Not mended.** The cause comes from reading, and no fix has been tried.
`JobNaming::record_new_job` only warns if it can't write its record. With `--resume=any` the start should fail before the name is spent.

**Case.** `tests/known_bugs/state/full_disk_spends_the_name.sh`.
