# Bug 187: the statistics replaced an input

**Found by** an outside check against the promises, at commit 3bbd24f.

**How it showed.** `--stats` or `RELAY_STATS` named one of `relay-kmer`'s inputs, which became JSON, with exit 0. An output of that name went the same way.

**Cause.** The writer replaced whatever was there, and `relay-kmer` did not count the file among its outputs.

**Fix.** For every program, the writer replaces only an empty file or statistics, also behind a link. It looks just before it does, so a result
of the same run is safe too. `relay-kmer` refuses at the start if the name is an input's, an output's, a part's or the manifest's. `relay report` had the same
mistake, and now replaces only a report. Invitations, histories and commits have names of Relay's own, in a folder; so have the reports of `relay-bench` and `relay-chaos`.

**Test.** `insight.stats` (`replaces_only`), `kmer.errors.Replacing`.

**Cost.** If the file holds something else or can't be read, there are no statistics. That is a warning at the end, like any file that can't be written.

**Attempt to break it.** A new file, an empty, cut or indented one, earlier statistics, a link, a FIFO, `/dev/stdout` and `/dev/fd/3` are all written, and reads are kept, also behind a link. Statistics with sorted keys, a `{}` and the program's own log are no longer replaced, with a warning.
