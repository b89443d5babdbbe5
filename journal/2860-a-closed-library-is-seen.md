# How is a library seen that is closed before anything is compared?

A program that opens a plugin, calls it and closes it in each phase left the loader nothing but a count. Two builds of it passed three commits, and gave 9 where each gives 6 or 12 ([bug 1303](bugs/1303-leave-trusts-untried-heirs.md)).

| Option | Result |
|---|---|
| Relay defines `dlclose`, looks, and calls the C library's | Chosen for C++. The symbol is weak, so a program's own or a sanitizer's wins. It also serves the program's shared libraries |
| The same in `librelay.so` and the Python package | The C library exports only `relay_*`, and C has no `State`. Python's package is loaded after the C library, so its symbol would never be found |
| Python's audit event `ctypes.dlsym` | Chosen for Python. A library is of no use until a symbol is looked up. `ctypes.dlopen` comes before the load |
| Patch each object's table of addresses | It would cover `cffi` too, but depends on the processor, and misses an object that is loaded after the last look. Not built |
| `LD_AUDIT` from the launcher | It needs a shared library on every host, and reaches the program's children. Not built |
| Refuse after any `dlclose` | That refuses every user of `iconv` |

**Names.** A library that is still open at the join goes by its file name, since it may be linked. One that was closed by then goes by its path, as any later plugin does.
Otherwise ranks that each probe `samples/N/kernel.so` before the join would have been refused. A checksum is now tied to the file's time, since a library that is built again can return with its old inode and address.

**What failed.** The first version compared every closed library. A model that tested it compiled a `./kernel.so` for each task, which was refused, and lost a replacement where all compiled the same ones.
So a closed library now counts only if its file is older than the program's start. One that the run has made is its data, and no part of its build.

**Cost.** One walk over the loaded objects for each `dlclose` that follows a load. Each path that was ever loaded stays in the reports. Ranks that load and close different, older builds from one path now need `--commands-differ`.

**What stays.** A closed library that was rebuilt while the process ran. One that `cffi` or a C extension closes in Python, or that a C program closes, before the next comparison.

## Ranks that each load `./settings.py`

Ranks that a wrapper starts in folders of their own are refused if those files differ. That stays, for it has a twin: hosts that have the work in different folders, and two builds of `./model.py`.
Both ask for the same relative path, and get other bytes, so a rule that passes one passes the other. To count from the launcher's folder would pass both, and the second is a silent wrong answer.
The first is told to give `--commands-differ`. It also passes if the ranks stay in one folder, and ask for `samples/N/settings.py`.

## The system's files

The same argument closes [entry 2204](2204-system-files-stay-uncompared.md). Take two hosts whose `libm` differs, once by a patch that changes no result and once by one that does.
The names, owners, dates and package lists can be the same in both runs, and the digests differ in both. So no rule over files refuses only the second.
Files there that no package owns are no better a sign, since graphics drivers are installed so, and rightly differ. Only results can tell, and the witness slice compares those where it can.
