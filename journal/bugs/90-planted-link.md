# Bug 90: An output followed a link that another user had planted

**Found by** the review of commit 149963b that made the first list of bugs, which saw it once or by reading.

**How it showed.** In a folder such as `/tmp`, another user's link had one of the user's own files replaced. A link to a
file that did not exist was replaced itself.

**Cause.** Links were read with `canonical`, to which `fs.protected_symlinks` does not apply. Where that is on, the
`stat` before it was refused, but the link could be swapped between the two.

**Fix.** Each link is opened once, judged by the kernel's rule, and read through that descriptor. A link to a free name
is followed.

**Test.** `kmer.errors.Replacing`, `kmer.output.Access`. The swap itself has no test.

**Cost.** None.

**Attempt to break it.** By reading, no swap of the last link gets through. The swap was not run.
