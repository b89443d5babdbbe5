# Bug 2626: a script that is refused a thread is not replaced

**Found by** a model that tested the clients and libraries.

**How it shows.** Under `--restart`, a Python script that is refused a thread is not replaced. The job goes on without it.
It ends with a bare `RuntimeError`, and the job finishes with one process fewer.

**Cause.** The refusal became a `RuntimeError`, and one of a descriptor a plain `Error`, and neither counted as a shortage. The way out of the job needed a thread too.

**Fix.** Whatever the library knows as a lack raises a subclass of `Error` that counts as one. A script that gets no thread leaves in place.

**Cost.** Ctrl-C does not interrupt that leaving.

**Test.** `python.test_refusals` also refuses each thread and each descriptor in turn, in a job with a regroup.
