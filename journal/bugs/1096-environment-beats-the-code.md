# Bug 1096: `RELAY_MAX_REGROUPS` beat a limit of 20 that was given in code

**Found by** an independent reading of the documents, which contradicted each other.

**How it showed.** With `max_regroups=20` in the script and `--max-regroups 0`, the first crash ended the job.

**Cause.** The option was an `int`, so its default stood for "not given".

**Fix.** It is a `std::optional<int>`, like the other options that have a variable, and `None` in Python.

**Cost.** C++ that reads the option must unwrap it.

**Test.** `python.test_exit_code`.
