# Bug 702: a launcher that came back ends late

**Open.** Nothing is lost, and the exit code is right. `tests/known_bugs/launcher/rejoined_launcher_ends_late.sh` shows it.

One of three launchers is killed, and started again with `--rejoin` or `--join`. The job ends a few seconds later, but the new launcher
only after 30 s, which is the timeout. Meanwhile it is in `Launcher::leave`, and has an unanswered call to the port of the launcher that was killed.
By reading, `Leaving::is_over` waits for its own predecessor, whom it has not yet found absent.
