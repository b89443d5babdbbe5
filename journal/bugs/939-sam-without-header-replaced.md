# Bug 939: an output replaced SAM that had no header

**Fixed.** An independent check of the connectors found it, with `--histo lane*.txt`. Text counted as reads only if it began with `>` or `@`. The protection now also asks `is_sam`, as the reader does.

The test is `test_sam_without_a_header_is_not_replaced_by_an_output` in `tests/kmer/inputs_test.py`.
