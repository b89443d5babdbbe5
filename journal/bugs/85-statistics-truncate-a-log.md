# Bug 85: `RELAY_STATS=/dev/stdout` emptied the log

**Found by** someone who was not recorded.

**How it showed.** With the standard output appended to a file, what that file held was gone. It is a twin of bug 5.

**Cause.** The link was opened again, with truncation.

**Fix.** A path that leads through a link in `/proc` is appended to. If it is a file that this process has open, the
descriptor itself is written to, so that later output follows the statistics.

**Test.** `insight.stats`, `kmer.output.Presentation`.

**Cost.** A stream keeps every edition, so it holds several documents if a job has had several writers, or if
`relay-kmer` starts itself under a foreign launcher's job of one. `relay report` takes the last.

**Attempt to break it.** The first fix kept a log on the standard output or error, but emptied one on another
descriptor, and later output overwrote the statistics. A redirected file was no longer JSON, since `relay-kmer` joined a
job of one before it started itself, and that wrote an edition too. It now does so only under a launcher. The rest is
mended as above.

**A further attempt to break it.** Logs on descriptors 1, 2, 3 and a parent's are kept, and a redirected file was JSON
in 30 runs of 30.
