# The libraries have no static with a destructor

**Problem.** A program may call Relay from a global's destructor, an exit handler or a thread's end. Three cases showed Relay using what C++ or OpenSSL had destroyed by then ([2540](bugs/2540-statics-destroyed-before-the-last-call.md), [2541](bugs/2541-openssl-shut-down-too-early.md)).
Most statics were already leaked on purpose, but nothing held new code to that.

**Choice.** `os::lasting<T>()` makes an object that is never destroyed. `src`, `libs`, `bindings` and `python` are built with Clang's `-Wexit-time-destructors`, which CI's sanitizer stages turn into an error.

| The buffer into which TLS encrypts | Verdict |
|---|---|
| One for each session | 128 KiB for each link, where the bound counts 80 for all of it |
| On the stack | Too much for a program's small threads |
| A thread-local that is never freed | It leaks with every thread |
| One spare for the process, taken by an atomic exchange | Chosen. A send that finds it taken allocates |

| OpenSSL's own exit handler | Verdict |
|---|---|
| A private copy, by `dlmopen` | It brings a second C library, whose keys for threads collide with the first's. Not built |
| Initialise before `main` if `RELAY_KEY_FILE` is set | It misses a program that fetches its key with OpenSSL, and names it then |
| Also if libcrypto is loaded by then | Chosen |

**Cost.** None shows. `relay-bench` with a key, three processes on three nodes and 50 million updates each, took 1.89, 1.41, 1.86 and 1.58 s, against 1.95, 1.39, 1.83 and 2.07 s before, in turn on three cores of a busy machine.
