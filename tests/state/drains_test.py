"""A drain costs no data, and one that is refused costs nothing. drains/main.cpp has the stories."""

import signal
import sys
import time
import unittest
from pathlib import Path

from programs import finish, program, started

sys.path.append(str(Path(__file__).resolve().parent / "../launcher"))
from gated import WAITS_FOR_A_COMMIT, GatedTest  # noqa: E402


class DrainTest(GatedTest):
    def start_story(self, story, hosts, **environment):
        self.command = [program("state-drains"), self.folder, story]
        self.start_job(hosts, **environment)

    def kept_by(self, hosts):
        return sum(int(line.split()[1]) for host, line in self.said
                   if host in hosts and line.startswith("kept"))


class LastCommit(DrainTest):
    def assert_the_rest_have_all_keys(self, story):
        self.start_story(story, 3, **WAITS_FOR_A_COMMIT)
        self.send(signal.SIGTERM, [2])
        self.await_wish_to_commit()
        self.release()
        self.assertEqual(set(self.finish().values()), {0}, self.log)
        self.assertEqual((self.kept_by([0, 1]), self.kept_by([2])), (1000, 0), self.log)

    def test_of_a_programs_own_loop(self):
        self.assert_the_rest_have_all_keys("last-commit")

    def test_even_if_the_program_ignores_that_it_failed(self):
        self.assert_the_rest_have_all_keys("careless")

    def test_a_notice_after_the_last_recovery_fails_nothing(self):
        self.start_story("afterwards", 3)
        self.send(signal.SIGTERM, [2])
        # An agent gathers notices for half a second.
        time.sleep(2)
        self.release()
        self.assertEqual(set(self.finish().values()), {0}, self.log)
        self.assertEqual(self.kept_by(range(3)), 1000, self.log)


class NoRoom(DrainTest):
    def assert_is_refused(self, story, **environment):
        self.hold("retrying", 1, range(7))
        self.start_story(story, 7, **environment)
        with started(self.order_command("drain", range(3, 7), through=0)) as drain:
            self.await_failure()
            self.release()
            refusal = finish(drain).stderr
        self.release("retrying")
        self.assertEqual(set(self.finish().values()), {0}, self.log)
        self.assertIn("too little memory", refusal, self.log)
        self.assertEqual(self.kept_by(range(7)), 24 << 20, self.log)

    def test_in_the_first_phase(self):
        self.assert_is_refused("first-phase", RELAY_COMMIT_INTERVAL_S="0")

    def test_if_the_shards_fit_but_the_tables_would_not(self):
        self.assert_is_refused("zeros")

    def test_or_if_each_states_would_but_not_all_together(self):
        self.assert_is_refused("many-zeros")

    def test_between_two_runs_and_the_heirs_keep_nothing_of_it(self):
        self.assert_is_refused("between-runs")
        # Hosts give up one by one from the fifth try on, and there may be room for the last.
        growth = {kib for generation, kib in self.numbers_after("holds") if generation < 5}
        self.assertEqual(growth, {0}, self.log)


if __name__ == "__main__":
    unittest.main()
