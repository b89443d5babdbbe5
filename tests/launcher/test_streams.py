"""A job goes on whatever state its standard streams are in."""

import contextlib
import os
import time
import unittest

from harness import ONE_EPOCH, LauncherTest
from programs import PATIENCE_S


class FullStandardError(LauncherTest):
    def setUp(self):
        super().setUp()
        self.path = self.folder / "errors"
        os.mkfifo(self.path)
        self.pipe = os.open(self.path, os.O_RDWR | os.O_NONBLOCK)
        self.addCleanup(os.close, self.pipe)
        with contextlib.suppress(BlockingIOError):
            while True:
                os.write(self.pipe, b"." * 4096)
        self.redirected = ["sh", "-c", f'exec "$@" 2>{self.path}', "sh"]

    def test_the_launcher_tells_of_a_crash_and_its_line_comes_later(self):
        launcher = self.start("-n", 3, *self.obedient_puppet, prefix=self.redirected)
        dead, *survivors = launcher.events("joined", 3)
        self.kill([dead])
        self.order(launcher, survivors, "await-failure")
        self.regroup({launcher: survivors}, 1)
        text, deadline = b"", time.monotonic() + PATIENCE_S
        while b"died of signal 9" not in text and time.monotonic() < deadline:
            with contextlib.suppress(BlockingIOError):
                text += os.read(self.pipe, 1 << 16)
            time.sleep(0.01)
        self.assertIn(b"died of signal 9", text)

    def test_the_launcher_ends(self):
        launcher = self.start("-n", 3, ONE_EPOCH, "crash-within", 1, prefix=self.redirected,
                              REGROUP="1")
        self.assertEqual((launcher.finish(), launcher.remaining_lines()), (0, ["done", "done"]))

    def test_a_process_that_has_a_line_to_log_still_hears_the_news(self):
        # It logs that it waits for rank 1, some seconds before that one is named.
        launcher = self.start("-n", 2, "--timeout", 2, "--pause-limit", 6, *self.redirected,
                              ONE_EPOCH, "hang", 1, REGROUP="1")
        self.assertEqual(launcher.lines(1), ["done"])


class ClosedStreams(LauncherTest):
    def test_their_numbers_go_to_nothing_of_relays(self):
        closed = ["sh", "-c", 'exec "$@" <&- 2>&-', "sh"]
        for prefix, wrapper in ((closed, []), ([], closed)):
            launcher = self.start("-n", 1, *wrapper, *self.obedient_puppet, prefix=prefix)
            pids = [launcher.events("joined", 1)[0]["pid"], *([launcher.pid] if prefix else [])]
            streams = {os.readlink(f"/proc/{pid}/fd/{number}") for pid in pids for number in (0, 2)}
            self.assertEqual(streams, {"/dev/null"})


if __name__ == "__main__":
    unittest.main()
