# Bug 955: `relay_begin` accepted any ending

Found by an independent reading of the C interface. Any number but `RELAY_WHEN_QUIET` was taken for `RELAY_WHEN_CLOSED`, so swapped arguments went unnoticed.
It is now `RELAY_ERROR_MISUSE`. The test is `misuse_is_an_error_code_and_changes_nothing`.
