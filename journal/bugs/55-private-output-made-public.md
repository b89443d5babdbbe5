# Bug 55: A private output became readable by all

**Found by** the review of commit 149963b that made the first list of bugs.

**How it showed.** An output or a statistics file of mode 600 had 644 after the next run.

**Cause.** The file that is renamed over it was made with the default mode.

**Fix.** It is made private, and then takes the owner, group and mode of the older file. `relay-kmer` copies the access
list too, and a part takes after an older part. Where the group or the list is not kept, the group gets no more than
others had.

**Test.** `kmer.output.Access`, `insight.stats`.

**Cost.** A file that replaces another user's in a sticky folder that is open to others belongs to its writer, and has
only the rights that both the umask and the older file allow.

**Attempt to break it.** Modes were kept, also for read-only parts and without root. But a file that another user had
planted in a folder such as `/tmp` passed on its owner and mode, and so got root's result. Such a file now only takes
rights away, in `relay-kmer` and for the statistics.

**A further attempt to break it.** A planted file now gives a result of root's, with mode 600.
