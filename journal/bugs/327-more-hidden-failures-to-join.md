# Bug 327: three more ways to hide a failed join

**Mended** since this was written, by [the rule for the exit code](../91-what-exit-code-0-means.md).

**Found by** someone attacking the fix of bug 320. In each, `relay run` exited with 0.

1. A script started a second program in the background, which called more than 2 s after the script had ended. The exit code had been settled by then. The launcher now looks again after it has waited for helpers.
2. A wrapper closed the lifeline and withheld the secret. The ticket was refused as a whole, so no call was made. The call now needs only the socket's name.
3. A wrapper closed the lifeline and gave the program a network namespace of its own. This is open, as is a ticket in which the socket's name is spoilt (`known_bugs.327-program_in_another_network`).

**Tests.** In `launcher.test_endings.HiddenJoins`: `test_or_a_second_program_that_comes_while_the_launcher_waits_for_helpers` and `test_also_behind_a_wrapper_that_closes_descriptors`.

**Cost.** None.

**Why the third is left.** Neither the socket nor the lifeline can be reached, so the launcher sees the same run as with a wrapper that uses no Relay and succeeds, which is legal. A sign by a file or a signal would
narrow that, and was not tried. It can't close it: a container that has its own network usually has its own files and process ids too. The program does print its error, and its own exit code tells.

**Attempt to break it.** Retries, a nested launcher and `relay status` in the script all exit with 0. A late second program is still unnoticed after an `exec` of the first, or in a process group of its own.
