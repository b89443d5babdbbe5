"""`relay status` and a terminal show how far a job with a State has got."""

import contextlib
import fcntl
import json
import os
import pty
import struct
import subprocess
import termios
import threading
import unittest

from gated import GatedTest
from harness import RELAY
from programs import PATIENCE_S, clean_environment, run, wait_until

RESERVES_A_ROW = "\033[1;23r"
GIVES_IT_BACK = "\033[r"


class Status(GatedTest):
    def status(self, *flags):
        return run([RELAY, "status", "--pid", self.hosts[1].pid, "--interval", 0.1,
                    "--wait", PATIENCE_S, *flags]).stdout

    def test_it_sums_up_the_slices_of_all_hosts(self):
        # Each of the 6 processes is held after its first slice.
        self.start_job(3)
        status = json.loads(self.status("--json"))
        progress = status["progress"]
        self.assertGreater(progress.pop("time_left_s"), 0)
        self.assertGreater(progress.pop("commit_age_s"), 0)
        self.assertEqual(progress,
                         {"phase": 1, "slices": 48, "share_done": 6 / 48, "committed_slices": 0})
        self.assertGreater(status["fullest_process"]["resident_bytes"], 1 << 20)
        text = self.status()
        self.assertRegex(text, r"progress +phase 1, 1[23]% of 48 slices, about .* left\n"
                               r"last commit +1 phase, .* ago\n")
        self.assertRegex(text, r"most memory +rank \d \(on .*\): [\d.]+ [MG]B")

        self.hold("making", 2, [1, 2])
        self.crash([0])
        self.release()
        self.wait_for("held making 2", [1, 2])
        progress = json.loads(self.status("--json"))["progress"]
        self.assertEqual((progress["phase"], progress["share_done"]), (2, 4 / 48))


class Terminal(GatedTest):
    def start_on_a_terminal(self, *flags):
        self.screen = ""
        outer, inner = pty.openpty()
        self.addCleanup(os.close, outer)
        fcntl.ioctl(inner, termios.TIOCSWINSZ, struct.pack("4H", 24, 100, 0, 0))
        self.hold("making", 1, [0])
        command = ["setsid", "--ctty", RELAY, "run", "-n", 2, *flags, *self.command]
        job = subprocess.Popen(list(map(str, command)), stdin=inner, stdout=inner, stderr=inner,
                               env=clean_environment(TERM="xterm", RELAY_COMMIT_INTERVAL_S="3600"))
        self.addCleanup(job.kill)
        os.close(inner)

        def read():
            with contextlib.suppress(OSError):  # That is how a terminal ends.
                while True:
                    self.screen += os.read(outer, 4096).decode()

        self.reader = threading.Thread(target=read, daemon=True)
        self.reader.start()
        return job

    def end(self, job):
        self.release()
        self.assertEqual(job.wait(PATIENCE_S), 0, self.screen)
        self.reader.join(PATIENCE_S)
        self.assertIn("ended with 2", self.screen)

    def test_the_last_row_shows_it_and_is_given_back(self):
        job = self.start_on_a_terminal()
        wait_until(lambda: "phase 1, 4.2% of 48 slices" in self.screen, "the line shows")
        self.end(job)
        self.assertRegex(self.screen, r"about .* left \| [\d.]+ [MG]B \| commit: 1 phase, .* ago")
        self.assertGreater(self.screen.rindex(GIVES_IT_BACK), self.screen.rindex(RESERVES_A_ROW))

    def test_it_can_be_turned_off(self):
        quiet = self.start_on_a_terminal("--no-progress")
        wait_until(lambda: self.screen.count("held making 1") == 2, "both are held")
        # It takes longer than the line would to appear.
        run([RELAY, "status", "--pid", quiet.pid, "--interval", 2])
        self.end(quiet)
        self.assertNotIn("\033", self.screen)


if __name__ == "__main__":
    unittest.main()
