# Bug 2618: C++ can't read what Python has committed with padding

**Found by** a model that tested the clients and libraries.

**How it shows.** C++'s `Results` refuses a container whose keys or values Python has padded, such as `S20` or `uint16`. Python gives `long double` and 128-bit integers as raw bytes.
It throws `MisuseError`, with a description that no C++ type has.

**Not mended.** The cause comes from reading, and no fix has been tried.
`description_of` in `_layout.py` records the padding, and `Results::find` compares the texts. It should accept such a wrapper, and strip the padding.

**Case.** `tests/known_bugs/state/cpp_cannot_read_padded_keys.sh`.
