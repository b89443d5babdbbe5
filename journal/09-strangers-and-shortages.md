# Strangers and shortages

## A caller that there is no descriptor for

A process can't tell a stranger from a member without accepting the call, which takes a descriptor.
At first, failing to accept failed the job. So one connection from a port scanner ended the epoch of
a program that had used up its descriptors, and killed a launcher in the same state. Both broke P10;
`tests/hostile/` found the first, and reading the code the second.

| Option | Verdict |
|---|---|
| Keep a spare descriptor, and give it up to hear the caller out | Not tried. The application's thread can take it in between. |
| Let the caller wait, unless this process is joining, making a conveyor, regrouping or settling a failure | Chosen. A running epoch needs no new caller, and in the other cases the error is true and useful. |

A launcher lets callers wait once the job has formed, and logs the shortage once.

## Fuzzing

Every parser but the handshake's sits behind the secret, so the fuzzers hold the secret and seal
their frames properly. One run each of about 200 s, eight fuzzers on six busy cores, with
AddressSanitizer and UBSan:

| Fuzzer | Executions | Edges | Lines covered, by all eight together |
|---|---|---|---|
| handshake | 7,348,732 | 185 | `handshake.cpp` 94% |
| channel | 1,291,005 | 583 | `channel.cpp` 90%, `frame.cpp` and `wire.hpp` 100% |
| engine | 392,544 | 2,574 | `tcp_link.cpp` 93%, `porter.cpp` 99%, `endgame.cpp` 96% |
| meeting_point | 232,875 | 1,852 | `meeting_point.cpp` 94% |
| node_agent | 424,108 | 2,068 | `node_agent.cpp` 88%, `delegate.cpp` 88% |
| launcher_link | 103,236 | 1,374 | `launcher_link.cpp` 49%: the rest only sends or retries |
| membership (150 s) | 723,282 | 2,138 | `membership.cpp` 96%, `view.cpp` 100% |
| control_plane | 151,438 | 4,224 | `control_plane.cpp` 80%, `mesh.cpp` 96% |

That run never reached `application.cpp`. With a way in added, 20 s covers 92% of it. The last fuzzer
was still finding new edges when it stopped.

They found two faults, both needing the secret: a roster with an address that does not parse threw
on the control thread, and a successor could have any generation number. They also caught a skipped
payload checksum and a proof compared one byte short, planted to test them. `tests/hostile/` caught
a fixed nonce and an unlimited crowd.

## Wrong guesses

- CTest was told that exit code 77 means "skipped". It is libFuzzer's code for a crash, so the first
  three crashes showed as skips.
- `ss` was trusted to list every listening socket. It skips rows while other sockets come and go.
- UBSan's "invalid vptr" in tests without descriptors is false: `strace` shows the check's own
  `pipe2` failing with EMFILE. But the check need not be turned off. It remembers the classes that
  it has seen, so those tests show it the error once beforehand.
