# Bug 2626: a script that is refused a thread is not replaced

**Found by** a model that tested the clients and libraries.

**How it shows.** Under `--restart`, a Python script that is refused a thread is not replaced. The job goes on without it.
It ends with a bare `RuntimeError`, and the job finishes with one process fewer.

**Not mended.** The cause comes from reading, and no fix has been tried.
`run_interruptibly` throws `std::system_error`, which `is_lack()` does not know once pybind11 has translated it. It should become `OSError`, and `Session::leave_all` should need no thread.

**Case.** `tests/known_bugs/launcher/refused_thread_is_not_replaced.sh`.
