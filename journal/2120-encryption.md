# Encryption is one key, under the socket and under the file

## The problem

A user could not run the pipeline on rented machines, since `strace` showed patients' notes in what went to the sockets, and `grep` found them in the commits.
The commits were also open to every user of the machine. The task was one option, with OpenSSL's AES-GCM and an established handshake, for at most 5% where the link is the limit.

## The choices

| Question | Chosen | The other way, and why not |
|---|---|---|
| Which key? | A file of the user's, in `RELAY_KEY_FILE`. To have a key is the option. | The job's secret. On one host and under `srun` Relay makes that up anew for each job, so no later job could open the commits. It also travels over NFS or MPI in the clear. |
| Which handshake? | Relay's own still decides who gets in. TLS 1.3 with a pre-shared key and X25519 follows, and its key is a keyed hash of the user's key, the secret and the first transcript. | TLS in its place. The failure detector depends on the first one's padding, its small packets and its signed "not me". |
| What does that cost a call? | No round trip: the dialler's hello goes with its proof. The handshake takes 1.3 ms of processor time for both ends. | |
| How do ends that disagree find out? | Seven bytes of the request, which were zeros, have a hash of the key. The verdict that names the difference is signed. Without a key the wire is as before. | Let TLS fail. That can't tell a wrong key from damage, and says nothing on a local socket. |
| Who does the records? | OpenSSL, through a BIO of ours. Up to 128 KiB is encrypted and then sent in one call. | The kernel's TLS, which this kernel lacks. A `send` for each record would end a packet every 16 KiB. Records of our own on exported keys would save copies, and be a protocol of our own. |
| What if the socket is full? | The session keeps the rest, and reports as many bytes as not taken. The gateway's quota then counts them as it would in the kernel. | Report all as taken. Every owner would need a new call to flush. |
| How is OpenSSL linked? | It is loaded when a process first has a key. | Linking made an empty program start in 5.0 ms and not 3.6 (300 starts, three times), for everybody, and would change users' link lines. |
| Files? | Tink's streaming format, with segments of 64 KiB, inside `os/file.hpp`. Each file's key comes from a random salt, so no counter has to outlive a crash. | One AES-GCM message for each shard. That changes the extents, and so the format and all its readers. |
| A plain commit in a job with a key? | Refused. | To open it would let whoever can write to the disk plant state. |
| The default bound? | 12 MiB with a key. | In 8 MiB, and with only 64 KiB counted for a link, rank 0 of 256 x 16 had 222 KiB of room for grants in place of 778. In 12 MiB it has 749. |
| `relay-kmer`'s temporary files? | Refused unless `TMPDIR` is in memory. | To encrypt them. Other ranks and htslib read the copy of a pipe as an ordinary file. |

A session holds 14.4 KB when idle, 31 KB with a record half read, and 44 KB in its handshake. A link counts 80 KiB, since a stalled connection stays until its successor stands.
A key is changed after 2^23 records, which OpenSSL 3.0 does not do by itself.

## What failed

- **TLS does not check a record's length until the record has come.** One flipped bit there leaves the reader waiting for ever, while both kernels are content.
  Each record now follows an inverted copy of its length. Padding records to a sparse set of lengths would have needed no framing, but makes the smallest one 210 bytes and does nothing for the hellos.
  A length inside the client's hello has the same flaw, so a server that has read one record and has nothing to say gives up. A test alters each byte of a call in turn.
- **A path that passes only packets of 100 bytes had a live host named** (`cluster.stalls.BadPort`, with a key). The server's flight was lost, which looked like a paused peer.
  With that in packets of 32 bytes the test still failed, since TLS's 24 bytes took the call's answer over the limit. A first message that is short now goes in small packets too.
- **Items went in the clear after a merge.** At first the channel held the session, and gave it to the socket when it was dismantled. New code moved the socket out without that, and everything worked.
  It showed in a benchmark in which encryption cost nothing. Now the socket has the session from the moment the channel opens, and only a detour takes it off again.
- `SSL_VERIFY_PEER` on the server fails every handshake with a pre-shared key. Only the client has it.
- `SSL_free_buffers` in a handshake saved nothing.

## What it costs

All are three runs in turn, on three cores of a Xeon that other jobs were using. "Before" is the build of that morning.

| `relay-bench` | Before | No key | Key |
|---|---|---|---|
| 32 x 2 at 12 Mbit/s, share of the link | | 0.890, 0.878, 0.886 | 0.880, 0.883, 0.906 |
| 16 x 2 at 40 Mbit/s, phases of only 5 s | | 0.897, 0.889, 0.868 | 0.855, 0.860, 0.857 |
| 16 x 2 at 80 Mbit/s and an MTU of 60,000 | | 0.951, 0.956, 0.965 | 0.957, 0.960, 0.965 |
| 3 on 3 nodes, seconds | 1.84, 1.65, 1.74 | 1.72, 1.82, 1.87 | 3.13, 3.12, 3.07 |
| The same, processor seconds | 7.2, 6.5, 6.7 | 6.8, 6.8, 6.5 | 11.1, 10.9, 10.8 |
| 12 on 3 nodes, seconds | 2.20, 1.97, 2.27 | 2.05, 2.17, 1.95 | 3.74, 3.86, 4.04 |
| Writing and syncing a file of 256 MiB, seconds | | 0.25, 0.29, 0.24 | 0.33, 0.34, 0.36 |
| Reading it from the cache | | 0.05, 0.04, 0.04 | 0.15, 0.13, 0.14 |
| A whole job of 12 on 12 nodes that does nothing, seconds | 0.13, 0.15, 0.11 | 0.09, 0.10, 0.13 | 0.22, 0.22, 0.23 |

The 3.2 GB of 3 on 3 nodes cost 4.2 processor seconds, or 1.3 ns a byte. `openssl speed` gives 2.2 GB/s for AES-256-GCM here, so 0.9 ns is the cipher, once at each end.
The rest is copies, a read for each record, and the loss of lending. AES-128 ran at 2.6 GB/s, which would save a tenth of the cost.

OpenSSL 3.5.9 from conda-forge, put in `LD_LIBRARY_PATH` with no rebuild, passes the unit tests and is faster. In five of six more rounds of 3 on 3 nodes it took 0.4 to 2.7 processor seconds more than no key,
and 3.0.19 took 3.0 to 4.8 more. In the sixth it took 10.2 more, in a run that was slow in the kernel too, while the machine was busy. That was not traced.
