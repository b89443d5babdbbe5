"""A rank's script may have work left once its program has handed over."""

import signal
import unittest

from gated import EACH, GatedTest
from programs import clean_environment, started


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

    def drain_the_first_of_two(self):
        self.hold("failed", 1, [1])
        self.hold("restoring", 1, [1])
        with started(self.order_command("drain", [0], through=0), env=clean_environment()) as order:
            self.await_failure(through=1)
            self.release()
            self.assertEqual(order.wait(timeout=120), 0)

    def go_on_without_it(self):
        self.crash([0])
        self.release("failed", 1)
        self.release("restoring", 1)
        self.finish()
        self.assertEqual(self.numbers_after("ended"), [(EACH,)], self.log)

    def test_the_command_does_not_wait_for_that_work(self):
        self.command = ["sh", "-c", '"$@" || exec sleep 1000', "-", *self.command]
        self.start_job(2, "--exit-timeout", 1000)
        self.drain_the_first_of_two()
        self.go_on_without_it()

    def test_but_it_does_until_the_host_has_given_up_its_vote(self):
        """A spare that is slow to start puts that off."""
        self.command = ["sh", "-c", f'[ $RELAY_RANK -lt {2 * EACH} ] || exec sleep 1000; exec "$@"',
                        "-", *self.command]
        self.start_job(2, "--spares", 1, "--replacement-wait", 0)
        self.drain_the_first_of_two()
        self.go_on_without_it()


class SeveralHosts(GatedTest):
    def test_none_gets_notice_if_one_objects(self):
        self.count = 3
        self.hold("restoring", 0, range(2))
        for host in range(2):
            self.launch(host, "--commands-differ")
        self.command = self.obedient_puppet
        self.launch(2, "--commands-differ")
        self.wait_for("held restoring 0", range(2))
        for _ in range(3):
            self.assertIn("has no Checkpoints", self.give_order("drain", [1, 2]).stderr)
        self.assertNotIn("has notice", self.hosts[1].errors)


if __name__ == "__main__":
    unittest.main()
