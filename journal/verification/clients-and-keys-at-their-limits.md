# Clients, keys and old limits: what was run

A model ran these on three busy cores, with the mends of entries [2860](../2860-a-closed-library-is-seen.md) and [2861](../2861-a-fault-needs-a-second-look.md).

## Real reads through a drain

`relay-kmer count -k 31` read the 100,000 reads of `gasic-examples`' SRR059298 on four launchers of two processes. One launcher got SIGTERM as soon as the file was open.
That was host 0 and host 2 in turn, for the gzipped file and for plain text with `--updates --resume`. All four histograms were byte for byte Jellyfish's, with 983,141 distinct k-mers, and every launcher exited with 0. Each drain took two regroups.

## Python 3.9

A wheel that Clang built for conda-forge's Python 3.9.23 and NumPy 1.20.3 ran `examples/histogram.py`, and eight files of `tests/python` but for three tests that need a C++ program.
One assertion failed: that NumPy can't join records whose times have different units, so `broadcast` raises `TypeError`.

## `openssl.cnf`

A job with a key committed to a directory under 17 of 20 files: limits on versions, suites, groups and signatures, options, unknown commands, other generators, and missing or legacy providers.
The other three leave OpenSSL without any algorithm, and the launcher says that it can't derive a key. No FIPS provider was at hand.

## Limits that have a twin

Each was argued and not run again. In each pair Relay sees the same, and the second run must pass.

| The run that goes wrong | Its twin |
|---|---|
| Two samples under one name, an exit with 0 between epochs, a hidden launcher | [Entry 2532](../2532-mixes-and-exit-codes-that-cannot-be-known.md) |
| A plain file that was cut | [A whole file with those bytes](../bugs/258-cut-plain-fasta.md) |
| Two inputs that share some reads by mistake | Two runs that number their reads alike, and have some equal ones, as amplicons do |
| Rank 0 is lost while it prints | [Lost just before or just after a write](../bugs/1130-rank-0-lost-while-printing.md) |
| An older commit is put back, with a key | A job that was killed after that commit. Only something outside the directory can tell, which is `--resume=N` |
| A stranger holds the rendezvous' port, or writes to `RELAY_JOIN_DIR` | Any other service on that port, or the user's own edit. No job starts, and the error names the place |

A newcomer whose reads differ only in the middle costs only itself, as `assembly.libraries.Slices` shows.

## Not attempted

- UCX parses what arrives, and pins memory, inside its own calls. Relay checks `ulimit -l` first, and there is no RDMA device here.
- A seen handshake allows guesses at a weak secret. Only a password-authenticated key exchange ends that, in every connection. A random secret can't be guessed.
- Seed 5 of `relay-chaos` has a pause limit of 1.5 s for 55 processes. One that gets no core for that long is paused, and the limit is meant to drop it.
