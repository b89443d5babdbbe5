"""Under another launcher, programs follow each other in one step. A rank whose program ended before
it joined takes no part in the job that the others are still at."""

import secrets
import signal
import subprocess
import time
import unittest

import programs
from harness import ONE_EPOCH

SIZE = 3


class LoopsInAStep(unittest.TestCase):
    def setUp(self):
        self.folder = programs.temporary_folder(self)
        self.step = secrets.token_hex()

    def start(self, rank, script, **variables):
        variables |= {"RELAY_JOIN_DIR": str(self.folder), "PMIX_NAMESPACE": self.step,
                      "OMPI_COMM_WORLD_SIZE": str(SIZE), "OMPI_COMM_WORLD_RANK": str(rank),
                      "RANK": str(rank), "PROGRAM": ONE_EPOCH}
        return self.enterContext(programs.started(["sh", "-c", script], variables, cwd=self.folder))

    def end_before_joining(self, rank, script, how="crash"):
        self.assertEqual(programs.finish(self.start(rank, script, BEFORE_JOINING=how)).stdout, "")

    def job(self, *scripts):
        ranks = [self.start(rank, script) for rank, script in enumerate(scripts)]
        return [programs.finish(rank) for rank in ranks]

    def assert_done(self, *scripts):
        for result in self.job(*scripts):
            self.assertEqual((result.returncode, result.stdout), (0, "done\n"), result.stderr)

    def assert_refused(self, ahead, own, others):
        for result in self.job(*(own if rank == ahead else others for rank in range(SIZE))):
            self.assertEqual(result.stdout, "")
            self.assertRegex(result.stderr, f"for lack of rank {ahead}: .*further on in a loop")

    def check_loop(self, script, ahead=1, how="crash"):
        first, second, third = (script.replace("@", sample) for sample in "ABC")
        self.end_before_joining(ahead, first, how)
        self.assert_refused(ahead, second, first)
        self.assert_refused(ahead, third, second)
        self.assert_done(*[third] * SIZE)

    def test_the_sample_is_an_argument(self):
        for ahead, how in [(1, "crash"), (0, "crash"), (2, "exit")]:
            with self.subTest(ahead=ahead, how=how):
                self.setUp()
                self.check_loop("$PROGRAM @", ahead, how)

    def test_each_rank_has_its_own_part_of_the_sample(self):
        self.check_loop("$PROGRAM @.$RANK")

    def test_a_command_may_come_again_in_the_loop(self):
        steps = [f"$PROGRAM {word}.$RANK" for word in ["A", "merge", "B", "merge"]]
        self.end_before_joining(1, steps[0])
        for own, others in zip(steps[1:], steps):
            self.assert_refused(1, own, others)

    def test_the_sample_is_a_variable(self):
        self.check_loop("SAMPLE=@ $PROGRAM")

    def test_the_sample_is_the_working_folder(self):
        self.check_loop("mkdir -p @; env -C @ $PROGRAM")

    def test_the_sample_is_standard_input(self):
        self.check_loop("touch @; $PROGRAM <@")

    def test_the_last_program_takes_the_place_of_its_shell(self):
        self.assert_refused(1, "BEFORE_JOINING=crash $PROGRAM A; exec $PROGRAM B", "$PROGRAM A")

    def test_a_helper_that_was_killed_has_missed_no_job(self):
        # The subshell becomes a child of the program, and then a helper that crashes.
        helper = ("mkfifo cue; (until [ -e started ]; do sleep 0.01; done; exec 3>cue; "
                  "BEFORE_JOINING=crash exec $PROGRAM helper) & exec $PROGRAM A")
        late = ("until ls $RELAY_JOIN_DIR/invitation-* >/dev/null; do sleep 0.01; done; "
                "touch started; cat cue; $PROGRAM A")
        self.assert_done(helper, late, "$PROGRAM A")
        self.assert_done(*["$PROGRAM B.$RANK"] * SIZE)

    def test_ranks_may_run_different_commands_and_trade_them(self):
        for order in ["abc", "bca", "aab"]:
            self.assert_done(*(f"$PROGRAM {word}" for word in order))

    def test_one_rank_may_run_a_program_that_needs_no_job(self):
        self.end_before_joining(0, "$PROGRAM --version", "exit")
        self.assert_done(*["$PROGRAM A.$RANK"] * SIZE)

    def test_a_program_that_crashed_may_be_run_again(self):
        self.end_before_joining(1, "$PROGRAM A.$RANK")
        for sample in "AB":
            self.assert_done(*[f"$PROGRAM {sample}.$RANK"] * SIZE)

    def test_the_loop_goes_on_after_a_sample_that_ends_every_rank(self):
        for rank, how in enumerate(["crash", "exit", "crash"]):
            self.end_before_joining(rank, "$PROGRAM A", how)
        self.assert_done(*["$PROGRAM B"] * SIZE)

    def test_the_next_program_is_not_told_of_the_last_ones_failure(self):
        # A wrong size fails the start. Rank 2 keeps the agent, and rank 0's abort leaves the file.
        script = f"RELAY_JOB_NAME={self.step} exec $PROGRAM"
        stopped = self.start(2, script)
        first = self.start(0, script)
        programs.wait_until(lambda: any(self.folder.glob("invitation-*")), "rank 0 has invited")
        time.sleep(0.5)
        stopped.send_signal(signal.SIGSTOP)
        for rank in [first, self.start(1, "export OMPI_COMM_WORLD_SIZE=4; " + script)]:
            self.assertIn("did not start", programs.finish(rank).stderr)
        early = self.start(1, script)
        with self.assertRaises(subprocess.TimeoutExpired):
            early.wait(0.5)
        for rank in [self.start(0, script), self.start(2, script), early]:
            self.assertEqual(programs.finish(rank).stdout, "done\n")

    def test_a_name_makes_one_job_of_any_commands(self):
        self.end_before_joining(1, "$PROGRAM A")
        self.assert_done(*(f"RELAY_JOB_NAME={self.step} $PROGRAM {word}" for word in "ABA"))


if __name__ == "__main__":
    unittest.main()
