"""Under another launcher, programs follow each other in one step. Ranks that are at one job get into
it, whatever became of their earlier programs, but not one that has left their command behind."""

import ctypes
import os
import pathlib
import re
import secrets
import shutil
import signal
import subprocess
import sys
import time
import unittest

import programs
from harness import ONE_EPOCH

SIZE = 3
CRASH = "BEFORE_JOINING=crash $PROGRAM"
EXIT = "BEFORE_JOINING=exit $PROGRAM"
# It makes the file "hanging", with its id, and stays until that goes.
HANG = ">/dev/null 2>&1 BEFORE_JOINING=hang $PROGRAM"
AWAIT_HANG = "until [ -s hanging ]; do sleep 0.01; done"


class LoopsInAStep(unittest.TestCase):
    def setUp(self):
        self.folder = programs.temporary_folder(self)
        self.step = secrets.token_hex()

    def start(self, rank, script):
        variables = {"RELAY_JOIN_DIR": str(self.folder), "PMIX_NAMESPACE": self.step,
                     "OMPI_COMM_WORLD_SIZE": str(SIZE), "OMPI_COMM_WORLD_RANK": str(rank),
                     "RANK": str(rank), "PROGRAM": ONE_EPOCH}
        command = ["bash", "-c", script]
        return self.enterContext(programs.started(command, variables, cwd=self.folder))

    def assert_done(self, *scripts, jobs=1):
        for rank in [self.start(rank, script) for rank, script in enumerate(scripts)]:
            result = programs.finish(rank)
            self.assertEqual((result.returncode, result.stdout), (0, "done\n" * jobs), result.stderr)

    def assert_refused(self, ahead, own, others, jobs=1):
        for rank in [self.start(rank, own if rank == ahead else others) for rank in range(SIZE)]:
            result = programs.finish(rank)
            self.assertEqual(result.stdout, "")
            refusal = f"(?m)^(?!relay:).* lack of rank {ahead}: .*RELAY_JOB_NAME.*second try with other"
            self.assertEqual(len(re.findall(refusal, result.stderr)), jobs, result.stderr)

    def test_a_rank_that_is_a_sample_ahead_is_refused(self):
        # Its B is behind a wrapper, and its C takes the place of the shell.
        for ahead in [0, 1]:
            with self.subTest(ahead=ahead):
                self.setUp()
                self.assert_refused(ahead, f"{CRASH} A; timeout 100 $PROGRAM B; exec $PROGRAM C",
                                    "$PROGRAM A; $PROGRAM B", jobs=2)

    def test_so_it_is_while_the_last_program_outlives_its_wrapper(self):
        own = f"(({HANG} A; true); true) & {AWAIT_HANG}; kill -KILL $!; wait; $PROGRAM B; rm hanging"
        self.assert_refused(1, own, "$PROGRAM A")
        # This shell adopts orphans, as the first process of a container does.
        self.setUp()
        adopt = ("import ctypes, os, sys; ctypes.CDLL(None).prctl(36, 1, 0, 0, 0); "
                 'os.execvp("bash", sys.argv[1:])')
        self.assert_refused(1, f"exec {sys.executable} -c '{adopt}' bash -c '{own}'", "$PROGRAM A")

    def test_so_it_is_after_an_orphan_has_joined_late(self):
        # The pause is for the coarse times of files.
        late = "BEFORE_JOINING=dawdle $PROGRAM A; touch ended"
        own = (f"( ( ({late}) >/dev/null; true); true) & {AWAIT_HANG}; kill -KILL $!; wait; sleep 0.1; "
               f"{CRASH} B; rm hanging; until [ -e ended ]; do sleep 0.01; done; $PROGRAM C; exit")
        self.assert_refused(1, own, "$PROGRAM A >/dev/null && $PROGRAM B")

    def test_an_orphan_that_wakes_after_its_ranks_next_job_is_refused(self):
        late = "BEFORE_JOINING=dawdle RELAY_STARTUP_TIMEOUT_S=1 $PROGRAM A 2>errors; touch ended"
        own = (f"( ( ({late}) >/dev/null; true); true) & {AWAIT_HANG}; kill -KILL $!; wait; "
               "$PROGRAM B; rm hanging; until [ -e ended ]; do sleep 0.01; done")
        self.assert_done("$PROGRAM B", own, "$PROGRAM B")
        self.assertIn("has outlived its wrapper", (self.folder / "errors").read_text())

    def test_but_not_if_it_has_named_its_job(self):
        late = "BEFORE_JOINING=dawdle $PROGRAM name-itself; touch ended"
        own = (f"( ( ({late}) >/dev/null; true); true) & {AWAIT_HANG}; kill -KILL $!; wait; "
               "$PROGRAM B; rm hanging; until [ -e ended ]; do sleep 0.01; done")
        others = "$PROGRAM B; $PROGRAM name-itself >/dev/null"
        self.assert_done(others, own, others)

    def test_nor_if_its_shell_has_ended_and_another_launch_has_come(self):
        shell = self.start(1, f">out 2>&1 BEFORE_JOINING=dawdle $PROGRAM A & {AWAIT_HANG}")
        programs.finish(shell)
        programs.finish(self.start(0, f"{EXIT} other; true"))
        (self.folder / "hanging").unlink()
        for rank in [self.start(rank, "$PROGRAM A") for rank in (0, 2)]:
            self.assertEqual(programs.finish(rank).stdout, "done\n")

    def test_a_programs_second_join_that_fails_is_a_missed_job(self):
        self.assert_refused(1, "$PROGRAM fail-again >/dev/null; $PROGRAM B",
                            "$PROGRAM A >/dev/null; $PROGRAM fail-again")

    def test_a_program_may_outlive_a_helper_that_began_after_it(self):
        own = (f"BEFORE_JOINING=dawdle $PROGRAM lead & lead=$!; {AWAIT_HANG}; sleep 0.1; "
               f"mkdir aside; cd aside; {HANG} work & {AWAIT_HANG}; cd ..; "
               "rm hanging; wait $lead; kill -KILL $!; wait; $PROGRAM lead")
        self.assert_done(own, *["$PROGRAM work; $PROGRAM work"] * 2, jobs=2)

    def test_so_it_is_while_the_last_program_is_still_dying(self):
        ptrace = ctypes.CDLL(None).ptrace
        seize, detach, stop_at_exit = 0x4206, 17, 0x40
        for ending in [signal.SIGKILL, signal.SIGTERM]:
            self.setUp()
            own = f"{HANG} A & until [ -e cue ]; do sleep 0.01; done; $PROGRAM B; exit"
            ranks = [self.start(rank, own if rank == 1 else "$PROGRAM A") for rank in range(SIZE)]
            hanging = self.folder / "hanging"
            programs.wait_until(lambda: hanging.exists() and hanging.read_text(), "A hangs")
            program = int(hanging.read_text())
            if ptrace(seize, program, None, ctypes.c_void_p(stop_at_exit)) != 0:
                self.skipTest("processes can't be traced here")
            try:
                os.kill(program, ending)
                if ending != signal.SIGKILL:
                    os.waitpid(program, 0)
                    ptrace(7, program, None, ctypes.c_void_p(ending))  # PTRACE_CONT
                os.waitpid(program, 0)
                (self.folder / "cue").touch()
                results = [programs.finish(rank) for rank in ranks]
            finally:
                ptrace(detach, program, None, None)
            for result in results:
                self.assertEqual(result.stdout, "")
                self.assertIn("further on in a loop", result.stderr)

    def test_so_it_is_after_a_join_that_failed_at_once(self):
        own = "RELAY_TIMEOUT_S=30s BEFORE_JOINING=ask $PROGRAM A; $PROGRAM B"
        self.assert_refused(1, own, "$PROGRAM A")

    def test_so_it_is_after_a_join_that_failed_in_a_fork(self):
        own = "RELAY_TIMEOUT_S=30s BEFORE_JOINING=ask-in-fork $PROGRAM A; $PROGRAM B"
        self.assert_refused(1, own, "$PROGRAM A")

    def test_so_it_is_after_a_job_of_one_in_between(self):
        own = f"{CRASH} A; BEFORE_JOINING=ask-alone $PROGRAM tidy; $PROGRAM B"
        self.assert_refused(1, own, "$PROGRAM A")

    def test_a_fork_may_join_and_may_be_run_again(self):
        job = "BEFORE_JOINING=ask-in-fork $PROGRAM"
        trade = "$PROGRAM lead; exit"
        self.assert_done(f"RELAY_TIMEOUT_S=30s {job} A; {job} A; {trade}",
                         *[f"{job} A; $PROGRAM A"] * 2)

    def test_so_it_is_after_options_that_the_c_interface_refused(self):
        program = pathlib.Path(ONE_EPOCH).with_name("launcher-bad-options")
        if not program.exists():
            self.skipTest("the C interface is not built")
        self.assert_refused(1, f"(exec -a $PROGRAM {program} A); $PROGRAM B", "$PROGRAM A")

    def test_a_helper_with_the_command_of_another_may_still_run(self):
        own = f"({HANG} work; true) & {AWAIT_HANG}; $PROGRAM lead; rm hanging"
        self.assert_done(own, "$PROGRAM work", "$PROGRAM work")

    def test_so_it_is_after_thousands_of_missed_jobs(self):
        older = ('for note in /tmp/relay-ranks-$UID/"$$ "*; do '
                 'seq -f "${note% *} %g" 8000 | xargs -d "\\n" touch -d @1; done')
        tidy = 'find /tmp/relay-ranks-$UID -name "$$ *" -delete'
        self.assert_refused(1, f"{CRASH} A; {older}; $PROGRAM B; {tidy}", "$PROGRAM A")

    def test_the_note_leaves_errno_alone(self):
        self.assert_done(*["$PROGRAM check-errno; exit"] * SIZE)

    def test_a_rank_may_first_run_a_helper_with_the_command_of_another(self):
        helpers = f"{CRASH} work --help; {EXIT} work"
        self.assert_done(f"{helpers}; $PROGRAM lead", "$PROGRAM work", "$PROGRAM work")

    def test_an_earlier_shell_with_the_same_name_counts_for_nothing(self):
        programs.finish(self.start(1, f"{CRASH} lead; true"))
        self.assert_done("$PROGRAM lead", "$PROGRAM work; true", "$PROGRAM work")

    def test_a_job_puts_the_ranks_in_step(self):
        job = "$PROGRAM A; $PROGRAM A"
        self.assert_done(job, f"{CRASH} A; $PROGRAM A; $PROGRAM B", job, jobs=2)

    def test_a_rank_that_starts_itself_again_may_be_run_again(self):
        # The second image is killed as it waits for the others.
        again = "BEFORE_JOINING=exec $PROGRAM A"
        invited = "until ls $RELAY_JOIN_DIR/invitation-* >/dev/null; do sleep 0.01; done"
        first = f"{again} & {invited}; kill -KILL $!; wait; rm $RELAY_JOIN_DIR/invitation-*; touch cue"
        others = "until [ -e cue ]; do sleep 0.01; done; $PROGRAM A"
        self.assert_done(f"{first}; {again}", others, others)

    def test_notes_do_not_pile_up(self):
        killed = self.start(1, f"{CRASH} A; true")
        programs.finish(killed)
        ranks = [self.start(rank, f"{CRASH} B; $PROGRAM B; {EXIT} C; true") for rank in range(SIZE)]
        for rank in ranks:
            self.assertEqual(programs.finish(rank).stdout, "done\n")
        notes = pathlib.Path(f"/tmp/relay-ranks-{os.geteuid()}")
        for shell in [killed, *ranks]:
            self.assertEqual(list(notes.glob(f"{shell.pid} *")), [])

    def test_ranks_may_run_different_commands_and_trade_them(self):
        self.assert_done(*(f"for word in {words}; do $PROGRAM $word; done"
                           for words in ["a b a", "b c a", "c a b"]), jobs=3)

    def test_one_rank_may_run_a_program_that_needs_no_job(self):
        job = "$PROGRAM A.$RANK"
        self.assert_done(f"{EXIT} --version; {job}", job, job)

    def test_an_earlier_launch_with_the_same_name_counts_for_nothing(self):
        for rank, script in enumerate([f"{EXIT} A-lead", f"{CRASH} A", f"{CRASH} A"]):
            self.assertEqual(programs.finish(self.start(rank, script)).stdout, "")
        self.assert_done("$PROGRAM B-lead", "$PROGRAM B", "$PROGRAM B")

    def test_a_program_that_crashed_may_be_run_again(self):
        # bash lowers SHLVL for its last command.
        job = "$PROGRAM A || $PROGRAM A"
        self.assert_done(job, f"{CRASH} A || $PROGRAM A", job)

    def test_a_second_try_with_other_arguments_needs_a_name(self):
        own = f"{CRASH} A || $PROGRAM A-in-less-memory"
        self.assert_refused(1, own, "$PROGRAM A")
        name = f"export RELAY_JOB_NAME={self.step}; "
        self.assert_done(name + "$PROGRAM A", name + own, name + "$PROGRAM A")

    def test_a_rank_may_start_itself_again(self):
        rest = "A.$RANK; $PROGRAM B.$RANK"
        self.assert_done(f"BEFORE_JOINING=exec $PROGRAM {rest}", *[f"$PROGRAM {rest}"] * 2, jobs=2)

    def test_a_helper_of_a_helper_may_be_killed(self):
        # The subshell becomes a child of the program, as the server of a pool is.
        pool = ("mkfifo cue; (until [ -e started ]; do sleep 0.01; done; exec 3>cue; "
                f"{CRASH} helper; true) & exec $PROGRAM A.$RANK")
        cue = ("until ls $RELAY_JOIN_DIR/invitation-* >/dev/null; do sleep 0.01; done; "
               "touch started; cat cue")
        jobs = "$PROGRAM A.$RANK; $PROGRAM B.$RANK"
        self.assert_done(f"({pool}); $PROGRAM B.$RANK", f"{cue}; {jobs}", jobs, jobs=2)

    def test_the_loop_goes_on_after_a_sample_that_ends_every_rank(self):
        self.assert_done(*(f"{ending} A.$RANK; $PROGRAM B.$RANK" for ending in [EXIT, CRASH, EXIT]))

    def test_the_next_program_is_not_told_of_the_last_ones_failure(self):
        # A wrong size fails the start. Rank 2 keeps the agent.
        script = f"RELAY_JOB_NAME={self.step} exec $PROGRAM"
        stopped = self.start(2, script)
        first = self.start(0, script)
        no_draft = "invitation-" + "?" * 32
        programs.wait_until(lambda: any(self.folder.glob(no_draft)), "rank 0 has invited")
        time.sleep(0.5)
        stopped.send_signal(signal.SIGSTOP)
        [invitation] = self.folder.glob(no_draft)
        shutil.copy(invitation, self.folder / "kept")
        for rank in [first, self.start(1, "export OMPI_COMM_WORLD_SIZE=4; " + script)]:
            self.assertIn("did not start", programs.finish(rank).stderr)
        # As if rank 0 had not yet removed it, or had been killed.
        (self.folder / "kept").replace(invitation)
        early = self.start(1, script)
        with self.assertRaises(subprocess.TimeoutExpired):
            early.wait(0.5)
        for rank in [self.start(0, script), self.start(2, script), early]:
            self.assertEqual(programs.finish(rank).stdout, "done\n")


if __name__ == "__main__":
    unittest.main()
