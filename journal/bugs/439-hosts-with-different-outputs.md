# Bug 439: `relay-kmer` exited with 0 and no result if hosts named different outputs

**Found by** a tester of the operator's tools.

**How it showed.** In a named job, two hosts had `--parts` with different names, and the manifest listed parts that existed nowhere. Or only the first host had `--histo`, and after its loss nobody wrote one.

**Cause.** The check that all have the same options left those out.

**Fix.** It now covers whether there is a `--histo` and a `--plot`, and the file's name with `--parts`. Folders may still differ between hosts.

**Test.** `kmer.errors`: `test_processes_with_different_outputs`.

**Cost.** A job in which only rank 0 has `--histo` or `--plot` is refused, though it worked without a loss.

**Attempt to break it.** The six cases of its finder's script pass for another tester, who found nothing more.
