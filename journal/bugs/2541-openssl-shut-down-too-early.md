# Bug 2541: OpenSSL shut itself down before the program's last call

**Found by** a model that tested encryption and builds against their specifications.

**How it showed.** A program took one SHA-256 before it joined, and waited at a barrier in a global's destructor. Both ranks aborted with `std::bad_alloc`.

**Cause.** `OPENSSL_INIT_NO_ATEXIT` counts only in a process's first initialisation, and an empty queue of errors was taken for a lack of memory.

**Fix.** A constructor that runs before the program's globals initialises OpenSSL with that flag, if `RELAY_KEY_FILE` is set or the program is linked with libcrypto. If OpenSSL is shut down all the same, the error says so.

**What is left.** A program that opens libcrypto itself with `dlopen`, uses it, and only then names its key gets that error from a call in a global's destructor.

**Cost.** A program that is linked with libcrypto has no `OPENSSL_cleanup` at its exit, also without a key, and `CRYPTO_set_mem_functions` in its `main` comes too late.

**Test.** The last two of `encryption.late_calls`.
