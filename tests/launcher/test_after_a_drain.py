"""A rank's script may have work left once its program has handed over."""

import signal
import unittest

from gated import EACH, GatedTest


class AfterADrain(GatedTest):
    def drain_before(self, work, *flags):
        self.command = ["sh", "-c", f'"$@" || {{ {work}; }}', "-", *self.command]
        self.start_job(3, *flags)
        self.send(signal.SIGTERM, [2])
        self.await_failure()
        self.release()

    def test_it_gets_the_exit_timeout(self):
        self.drain_before("sleep 5; echo copied")
        self.assert_ends(4)
        self.assertEqual(self.said.count((2, "copied")), EACH, self.log)

    def test_the_launcher_fails_if_it_has_to_end_that_work(self):
        self.drain_before("sleep 1000", "--exit-timeout", 1)
        self.assert_ends(4, failing=[2])
        self.assertIn("raise --exit-timeout", self.hosts[2].errors)


if __name__ == "__main__":
    unittest.main()
