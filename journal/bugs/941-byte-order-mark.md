# Bug 941: text with a byte order mark was refused

**Fixed.** An independent check of the connectors found it. FASTA that an editor had saved with UTF-8's mark was called binary, and the first name of such a list was not found.
The mark is now skipped at the start of any line, since `cat` moves it there.

The test is `test_byte_order_marks_are_skipped` in `tests/kmer/inputs_test.py`.
