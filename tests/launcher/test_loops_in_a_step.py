"""One step of another launcher holds one unnamed job, whose ranks all have one command."""

import secrets
import unittest

import programs
from harness import ONE_EPOCH

SIZE = 3
CRASH = "BEFORE_JOINING=crash $PROGRAM"
SPENT = "has had its job.*its own RELAY_JOB_NAME"
OTHER_COMMAND = "lack of rank 1: .*another command.*RELAY_COMMANDS_DIFFER=1"
UNSEEN = "sees no launcher"
OPEN_MPI = "PMIX_NAMESPACE={step} OMPI_COMM_WORLD_RANK={rank} OMPI_COMM_WORLD_SIZE={size}"
SLURM = "SLURM_JOB_ID={step} SLURM_STEP_ID=0 SLURM_PROCID={rank} SLURM_STEP_NUM_TASKS={size}"


class Step(unittest.TestCase):
    def setUp(self):
        self.folder = programs.temporary_folder(self)
        self.step = secrets.token_hex()
        self.launcher = OPEN_MPI

    def start(self, rank, script):
        words = self.launcher.format(step=self.step, rank=rank, size=SIZE).split()
        # No refusal may take a timeout.
        variables = {"RELAY_JOIN_DIR": str(self.folder), "RELAY_STARTUP_TIMEOUT_S": "10000",
                     "RANK": str(rank), "PROGRAM": ONE_EPOCH}
        command = ["env", *words, "bash", "-c", script]
        return self.enterContext(programs.started(command, variables, cwd=self.folder))

    def run_step(self, script, script_of_rank_1=None):
        scripts = [script, script_of_rank_1 or script, script]
        ranks = [self.start(rank, each) for rank, each in enumerate(scripts)]
        return [programs.finish(rank, programs.PATIENCE_S) for rank in ranks]

    def assert_done(self, *scripts, jobs=1):
        for result in self.run_step(*scripts):
            self.assertEqual((result.returncode, result.stdout), (0, "done\n" * jobs),
                             result.stderr)

    def assert_refused(self, reason, *scripts, after_jobs=0):
        for result in self.run_step(*scripts):
            self.assertEqual(result.stdout, "done\n" * after_jobs, result.stderr)
            self.assertNotEqual(result.returncode, 0)
            self.assertRegex(result.stderr, reason)


class Loops(Step):
    def test_a_second_program_is_refused(self):
        self.assert_refused(SPENT, "$PROGRAM; $PROGRAM", after_jobs=1)

    def test_so_a_rank_that_misses_a_later_sample_mixes_nothing(self):
        self.assert_refused(SPENT, "$PROGRAM A; $PROGRAM A",
                            f"$PROGRAM A; {CRASH} A; $PROGRAM A", after_jobs=1)

    def test_so_is_a_second_with_one_name(self):
        self.assert_refused(SPENT, "export RELAY_JOB_NAME=a; $PROGRAM; $PROGRAM", after_jobs=1)

    def test_so_is_one_after_a_start_that_failed(self):
        self.assert_refused(SPENT, "$PROGRAM A.$RANK; $PROGRAM B")

    def test_so_is_one_after_rank_0_was_killed_as_it_waited(self):
        first = self.start(0, "exec $PROGRAM")
        programs.wait_until(lambda: any(self.folder.glob("invitation-*")), "rank 0 invites")
        first.kill()
        first.wait()
        for rank in range(SIZE):
            self.assertRegex(programs.finish(self.start(rank, "$PROGRAM")).stderr, SPENT)

    def test_so_is_one_after_another_rank_has_given_up_on_a_late_rank_0(self):
        first = programs.finish(self.start(1, "RELAY_STARTUP_TIMEOUT_S=0.1 $PROGRAM"))
        self.assertIn("without an invitation", first.stderr)
        for rank in (0, 2):
            self.start(rank, "exec $PROGRAM")
        self.assertRegex(programs.finish(self.start(1, "$PROGRAM")).stderr, SPENT)

    def test_jobs_with_names_of_their_own_follow_each_other(self):
        self.assert_done("for s in a b c; do RELAY_JOB_NAME=$s $PROGRAM; done; $PROGRAM", jobs=4)

    def test_of_those_only_the_one_that_a_rank_missed_fails(self):
        first = "RELAY_STARTUP_TIMEOUT_S=1 RELAY_JOB_NAME=a"
        self.assert_done(f"{first} $PROGRAM; RELAY_JOB_NAME=b $PROGRAM",
                         f"{first} {CRASH}; RELAY_JOB_NAME=b $PROGRAM")

    def test_the_next_step_may_have_the_same_name(self):
        for self.step in "12":
            self.assert_done("RELAY_JOB_NAME=a $PROGRAM")

    def test_one_process_joins_several_jobs_in_turn(self):
        self.assert_done("BEFORE_JOINING=two-jobs $PROGRAM")

    def test_but_the_next_program_does_not_take_a_turn_for_it(self):
        first = [self.start(rank, "BEFORE_JOINING=two-jobs $PROGRAM") for rank in (0, 2)]
        result = programs.finish(self.start(1, "$PROGRAM; $PROGRAM"), programs.PATIENCE_S)
        self.assertRegex(result.stderr, SPENT)
        self.assertEqual([rank.poll() for rank in first], [None, None])

    def test_a_program_that_ended_before_it_joined_may_be_run_again(self):
        self.assert_done("$PROGRAM A", f"{CRASH} --version; {CRASH} A || $PROGRAM A")


class Commands(Step):
    def test_a_rank_that_is_a_sample_ahead_is_refused(self):
        self.assert_refused(OTHER_COMMAND, "$PROGRAM A", f"{CRASH} A; $PROGRAM B")

    def test_so_it_is_under_a_name(self):
        self.launcher += " RELAY_JOB_NAME=a"
        self.assert_refused(OTHER_COMMAND, "$PROGRAM A", "$PROGRAM B")

    def test_they_differ_if_the_user_says_so(self):
        self.assert_done("RELAY_COMMANDS_DIFFER=1 $PROGRAM A.$RANK")


class Launchers(Step):
    def test_each_that_gives_a_rank_a_size_and_a_name_makes_one_job_a_step(self):
        for self.launcher in [
            SLURM,
            "FLUX_JOB_ID={step} FLUX_TASK_RANK={rank} FLUX_JOB_SIZE={size}",
            "PALS_APID={step} PALS_RANKID={rank} PMI_SIZE={size}",
            "LSB_JOBID={step} PMIX_NAMESPACE=1 JSM_NAMESPACE_RANK={rank} JSM_NAMESPACE_SIZE={size}",
            "I_MPI_HYDRA_UUID={step} MPI_LOCALNRANKS={size} PMI_RANK={rank} PMI_SIZE={size}",
            "RELAY_JOB_NAME={step} PMI_RANK={rank} PMI_SIZE={size}",
            "RELAY_JOB_NAME=m{step} MV2_COMM_WORLD_RANK={rank} MV2_COMM_WORLD_SIZE={size}",
            f"{OPEN_MPI} {SLURM}",
        ]:
            with self.subTest(self.launcher):
                for self.step in "12":
                    self.assert_refused(SPENT, "$PROGRAM; $PROGRAM", after_jobs=1)

    def test_any_other_is_refused_and_no_rank_runs_alone(self):
        for self.launcher, reason in [
            ("PALS_APID={step} PALS_RANKID={rank}", "not a rank and a size"),
            ("PMIX_NAMESPACE={step} PMIX_RANK={rank}", "not a rank and a size"),
            ("ALPS_APP_PE={rank}", "not a rank and a size"),
            ("PMI_RANK={rank} PMI_SIZE={size}", "its own RELAY_JOB_NAME"),
        ]:
            with self.subTest(self.launcher):
                self.assert_refused(reason, "$PROGRAM")

    def test_so_is_a_process_that_has_only_a_rank_above_0(self):
        for self.launcher in ("SLURM_PROCID={rank}", "OMPI_COMM_WORLD_RANK={rank}"):
            result = programs.finish(self.start(1, "$PROGRAM"))
            self.assertEqual(result.stdout, "")
            self.assertRegex(result.stderr, "not a rank and a size")

    def test_so_is_one_whose_wrapper_has_cleared_the_environment(self):
        self.assert_refused(UNSEEN, "env -i $PROGRAM; exit")
        self.assert_done("env -i RELAY_LAUNCHER=none $PROGRAM; exit")

    def test_also_inside_another_launch_of_one(self):
        self.launcher += " FLUX_TASK_RANK=0 FLUX_JOB_SIZE=1"
        self.assert_refused(UNSEEN, "env -i $PROGRAM; exit")

    def test_also_under_relay_run(self):
        result = programs.run([*programs.launcher(2), "env", "-i", ONE_EPOCH])
        self.assertEqual(result.stdout, "")
        self.assertIn(UNSEEN, result.stderr)

    def test_also_in_a_container_that_hides_the_launchers_processes(self):
        container = "unshare --map-root-user --pid --fork --kill-child --mount-proc"
        if programs.run([*container.split(), "true"]).returncode != 0:
            self.skipTest("no container can be made here")
        self.assert_refused(UNSEEN, f"{container} env -i $PROGRAM; exit")
        self.assert_done(f"{container} env -i RELAY_LAUNCHER=none $PROGRAM; exit")

    def test_a_helper_that_a_member_starts_so_may_ask_to_be_a_job_of_one(self):
        self.assert_done("$PROGRAM start-helper", jobs=2)

    def test_nested_ones_that_disagree_are_refused_until_one_is_chosen(self):
        self.launcher = f"PMIX_NAMESPACE=7 OMPI_COMM_WORLD_RANK=0 OMPI_COMM_WORLD_SIZE=1 {SLURM}"
        # Slurm's task may be out of sight, or be seen to have inherited the other's variables.
        for task in ("", "export SLURM_TASK_PID=$$; "):
            self.assert_refused("disagree.*Set RELAY_LAUNCHER", task + "$PROGRAM")
        self.assert_refused(SPENT, "export RELAY_LAUNCHER=slurm; $PROGRAM; $PROGRAM", after_jobs=1)

    def test_a_step_whose_task_began_without_the_others_variables_does_not_count(self):
        self.launcher = SLURM.format(step=7, rank=0, size=1)
        inner = OPEN_MPI.format(step=self.step, rank="$RANK", size=SIZE)
        self.assert_refused(SPENT, f"export SLURM_TASK_PID=$$ {inner}; $PROGRAM; $PROGRAM; exit",
                            after_jobs=1)


if __name__ == "__main__":
    unittest.main()
