"""A name starts one job of `relay run`, once, and only --rejoin returns to it."""

import contextlib
import os
import select
import socket
import threading
import time
import unittest

from harness import ENDLESS, ONE_EPOCH, PUPPET, LauncherTest, values
from programs import reserve_port

WAITS = "waits for its own job"


def sample(name):
    """A puppet whose command has the name in it."""
    return ["sh", "-c", 'exec "$0"', PUPPET, name]


def in_step(step, job="1"):
    """The arguments for an unnamed launcher that srun has started."""
    return {"RELAY_JOB_NAME": "", "SLURM_JOB_ID": job, "SLURM_STEP_ID": step,
            "SLURM_STEP_NUM_TASKS": "2"}


class TwoJobs(LauncherTest):
    def launch(self, node, *flags, command=(PUPPET,), disk=None, **environment):
        """Each host keeps its own disk, unless it is given another."""
        usual = {"RELAY_REJOIN": "", "RELAY_JOIN_DIR": str(self.folder / (disk or f"disk{node}"))}
        return self.start_node(node, 2, "-n", 1, *ENDLESS, *flags, *command, **usual | environment)

    def assert_one_new_job(self, *launchers):
        joined = [launcher.events("joined", 1)[0] for launcher in launchers]
        self.assertEqual(values(joined, "must_apply"), [False, False])
        self.assertEqual(joined[0]["signature"], joined[1]["signature"])
        return joined

    def assert_refused(self, launcher, reason):
        self.assertEqual((launcher.finish(), launcher.remaining_lines()), (1, []))
        self.assertRegex(launcher.errors, reason)

    def finish_job(self, *flags, **how):
        launchers = [self.launch(node, *flags, **how) for node in (0, 1)]
        self.assert_one_new_job(*launchers)
        self.assertEqual([launcher.finish() for launcher in launchers], [0, 0])


class Names(TwoJobs):
    def assert_stay_apart(self, first, second):
        """Each is the arguments of launch(). The second job's node 1 comes early."""
        node_zero = self.launch(0, **first)
        early = self.launch(1, **second)
        early.wait_for_error(WAITS)
        self.assert_one_new_job(node_zero, self.launch(1, **first))
        self.assertEqual(node_zero.finish(), 0)
        self.assert_one_new_job(self.launch(0, **second), early)
        self.assertEqual((early.finish(), early.errors.count(WAITS)), (0, 1))

    def test_a_job_needs_one(self):
        for scheduler in ({}, {"SLURM_JOB_ID": "1"}, {"PBS_JOBID": "1"}):
            self.assert_refused(self.launch(0, RELAY_JOB_NAME="", **scheduler),
                                "needs a name.*--name")

    def test_the_flag_gives_the_same_as_the_variable(self):
        self.assert_one_new_job(self.launch(0, "--name", "a"), self.launch(1, RELAY_JOB_NAME="a"))

    def test_two_keep_jobs_apart(self):
        self.assert_stay_apart({"RELAY_JOB_NAME": "a"}, {"RELAY_JOB_NAME": "b"})

    def test_so_do_a_schedulers_steps_and_jobs(self):
        self.assert_stay_apart(in_step("0"), in_step("1"))
        self.assert_stay_apart(in_step("2"), in_step("2", job="2"))

    def test_the_timeout_says_so_on_both_hosts(self):
        for impatient in (0, 1):
            nodes = [self.start_node(node, 2, "-n", 1, "--name", node, "--startup-timeout",
                                     5 if node == impatient else 10000, PUPPET) for node in (0, 1)]
            self.assert_refused(nodes[impatient], "timed out.*another name.*RELAY_JOB_NAME")
            nodes[1 - impatient].close()

    def test_the_hosts_of_a_job_may_differ_in_folders_and_variables(self):
        self.assert_one_new_job(*(
            self.launch(node, prefix=["env", "--chdir", folder], PART=str(node))
            for node, folder in enumerate([self.folder, "/"])))

    def test_one_starts_no_second_job(self):
        for how in ({}, in_step("0")):
            self.finish_job(**how)
            for node in (0, 1):
                self.assert_refused(self.launch(node, **how), "already started a job.*its own")

    def test_not_with_rejoin_either_if_any_host_remembers(self):
        self.finish_job("--rejoin")
        for disks in (["disk0", "disk1"], ["disk0", "new"], ["new", "disk1"]):
            for launcher in [self.launch(node, "--rejoin", disk=disks[node]) for node in (0, 1)]:
                self.assert_refused(launcher, "no job to rejoin.*its own")

    def test_the_hosts_may_share_their_disk(self):
        self.finish_job(disk="shared")
        self.assert_refused(self.launch(1, disk="shared"), "already started a job")

    def test_a_start_that_failed_is_tried_again_only_with_rejoin(self):
        self.assert_refused(
            self.start_node(1, 2, "-n", 1, "--startup-timeout", 0.1, PUPPET, RELAY_REJOIN="",
                            RELAY_JOIN_DIR=str(self.folder / "disk1")), "timed out")
        self.assert_refused(self.launch(1), "already tried.*give --rejoin")
        self.finish_job("--rejoin")

    def test_the_next_input_does_not_take_the_place_of_a_launcher_that_was_killed_as_it_waited(self):
        waiting = self.launch(1)
        self.launch(0, RELAY_JOB_NAME="another")
        waiting.wait_for_error(WAITS)
        waiting.close()
        self.assert_refused(self.launch(1, SAMPLE="2"), "node rank 1 has already tried")

    def test_a_launcher_that_could_not_remember_one_does_not_start(self):
        self.assert_refused(self.launch(0, disk="no/parent"), "remember.*RELAY_JOIN_DIR")

    def test_old_records_go_and_recent_ones_stay(self):
        records = self.folder / "disk0" / f"names-{os.geteuid()}"
        records.mkdir(parents=True)
        for start in range(256):
            for days in (29, 31):
                record = records / f"{start:02x}-{days}"
                record.touch()
                os.utime(record, (time.time() - days * 86400,) * 2)
        self.finish_job()
        swept = {record.name[:2] for record in records.iterdir() if "-" not in record.name}
        self.assertIn(len(swept), (1, 2))
        self.assertEqual([len(list(records.glob(f"*-{days}"))) for days in (29, 31)],
                         [256, 256 - len(swept)])


class Commands(TwoJobs):
    def test_a_launcher_with_another_is_refused_and_the_rest_wait(self):
        first = self.launch(0, command=sample("a"))
        for flags in ([], ["--rejoin", "--commands-differ"]):
            self.assert_refused(self.launch(1, *flags, command=sample("b")),
                                "another command.*RELAY_COMMANDS_DIFFER=1")
        self.assert_one_new_job(first, self.launch(1, "--rejoin", command=sample("a")))

    def test_unless_all_say_that_they_differ(self):
        self.assert_one_new_job(self.launch(0, "--commands-differ", command=sample("a")),
                                self.launch(1, command=sample("b"), RELAY_COMMANDS_DIFFER="1"))


class Wrappers(TwoJobs):
    """The launchers have one command, and a script chooses the sample."""

    SCRIPTS = ['exec "$0" sample$RELAY_RANK', 'RELAY_JOB_NAME=sample$RELAY_RANK exec "$0"']
    REASON = "another command or RELAY_JOB_NAME.*RELAY_COMMANDS_DIFFER=1"

    def assert_nothing_done(self, *launchers):
        for launcher in launchers:
            self.assertNotEqual(launcher.finish(), 0)
            self.assertEqual(launcher.remaining_lines(), [])
            self.assertRegex(launcher.errors, self.REASON)

    def test_two_samples_make_no_job_on_one_host(self):
        for script in self.SCRIPTS:
            self.assert_nothing_done(self.start("-n", 2, "sh", "-c", script, ONE_EPOCH))

    def test_nor_on_two(self):
        for name, script in enumerate(self.SCRIPTS):
            self.assert_nothing_done(*[
                self.launch(node, "--name", name, command=["sh", "-c", script, ONE_EPOCH])
                for node in (0, 1)])

    def test_unless_the_user_says_that_the_commands_differ(self):
        command = ["sh", "-c", self.SCRIPTS[0], ONE_EPOCH]
        for launcher in [self.launch(node, "--commands-differ", command=command)
                         for node in (0, 1)]:
            self.assertEqual((launcher.finish(), launcher.remaining_lines()), (0, ["done"]))

    def test_a_replacement_does_not_bring_the_next_sample(self):
        script = 'mkdir "$1/$RELAY_RANK" && exec "$0" crash-within 1; exec "$0" next'
        launcher = self.start("-n", 3, "--restart", "--max-restarts", 1, "sh", "-c", script,
                              ONE_EPOCH, self.folder, REGROUP="1")
        launcher.finish()
        self.assertRegex(launcher.errors, self.REASON)
        self.assertEqual(launcher.remaining_lines(), ["done"] * 2)


class UnderAnotherLauncher(LauncherTest):
    def test_each_task_runs_a_job_of_its_own_only_if_the_user_says_so(self):
        for rank in "01":
            task = in_step("0") | {"SLURM_PROCID": rank}
            launcher = self.start("-n", 1, ONE_EPOCH, **task)
            self.assertEqual((launcher.finish(), launcher.remaining_lines()), (1, []))
            self.assertRegex(launcher.errors, "a job of its own.*--nodes 1")
            for launcher in [self.start("-n", 1, "--nodes", 1, ONE_EPOCH, **task),
                             self.start("-n", 1, ONE_EPOCH, RELAY_LAUNCHER="none", **task)]:
                self.assertEqual((launcher.finish(), launcher.remaining_lines()), (0, ["done"]))

    def test_a_step_of_one_task_needs_no_word(self):
        task = in_step("0") | {"SLURM_PROCID": "0", "SLURM_STEP_NUM_TASKS": "1"}
        self.assertEqual(self.start("-n", 2, ONE_EPOCH, **task).finish(), 0)


class Returning(TwoJobs):
    def launch(self, node, *flags, **how):
        return super().launch(node, *flags, **{"command": self.obedient_puppet} | how)

    def start_job(self, *flags):
        launchers = [self.launch(node, *flags) for node in (0, 1)]
        return launchers, self.assert_one_new_job(*launchers)

    def assert_rejoins(self, launcher):
        self.assertTrue(launcher.events("joined", 1)[0]["must_apply"])

    def assert_needs_the_flag(self, node):
        self.start_job()[0][node].close()
        for disk in (None, "empty"):
            self.assert_refused(self.launch(node, disk=disk, SAMPLE="2"), "give --rejoin")
        self.assert_rejoins(self.launch(node, "--rejoin", ATTEMPT="2"))

    def test_node_0_needs_the_flag(self):
        self.assert_needs_the_flag(0)

    def test_so_does_any_other(self):
        self.assert_needs_the_flag(1)

    def test_a_supervisor_may_give_it_from_the_first_start(self):
        self.start_job("--rejoin")[0][1].close()
        self.assert_rejoins(self.launch(1, RELAY_REJOIN="1", disk="empty"))

    def test_a_variable_that_says_no_or_nonsense_is_no_flag(self):
        self.start_job()[0][1].close()
        self.assert_refused(self.launch(1, RELAY_REJOIN="0"), "give --rejoin")
        self.assert_refused(self.launch(1, RELAY_REJOIN="no"), "must be 1 or 0")

    def test_the_flag_does_not_bring_another_command_in(self):
        self.start_job()[0][1].close()
        self.assert_refused(self.launch(1, "--rejoin", command=sample("b")), "another command")

    def test_nor_a_node_rank_that_has_finished(self):
        launchers, puppets = self.start_job()
        self.send_order(puppets[1:], "exit 0")
        self.assertEqual(launchers[1].finish(), 0)
        self.assert_refused(self.launch(1, "--rejoin"), "has finished on node rank 1")

    def test_survivors_take_back_their_own_node_0_and_no_other(self):
        self.start_job()[0][0].close()
        other = self.launch(0, "--name", "b", "--rejoin")
        # The survivor calls at least once a second.
        time.sleep(2)
        self.assert_one_new_job(other, self.launch(1, "--name", "b"))
        other.close()
        self.assert_rejoins(self.launch(0, "--rejoin", **in_step("1") | {"RELAY_JOB_NAME": "job"}))

    def test_node_0_is_told_how_it_differs_from_the_survivors(self):
        self.start_job()[0][0].close()
        for words, reason in [(["--name", "b", *self.obedient_puppet], "another name"),
                              (sample("b"), "another command")]:
            self.assert_refused(self.start_node(0, 2, "-n", 1, "--startup-timeout", 5, *words),
                                f"is running.*{reason}")


def forward(door, port):
    """Passes on one call at a time, until the door is shut down."""
    with contextlib.suppress(OSError):
        while near := door.accept()[0]:
            with near, contextlib.suppress(OSError), \
                    socket.create_connection(("127.0.0.1", port)) as far:
                while part := (ready := select.select([near, far], [], [])[0][0]).recv(65536):
                    (far if ready is near else near).sendall(part)


class ThroughAnotherAddress(TwoJobs):
    def test_a_call_that_was_passed_on_gets_only_into_the_job_of_its_name(self):
        first = self.launch(0)
        door = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        self.addCleanup(door.shutdown, socket.SHUT_RDWR)
        threading.Thread(target=forward, args=(door, self.port), daemon=True).start()
        self.port = door.getsockname()[1]
        other = self.launch(1, "--name", "b")
        other.wait_for_error(WAITS)
        other.close()
        self.assert_one_new_job(first, self.launch(1))

    def test_any_address_of_node_0_will_do(self):
        for host in ("127.0.0.2", "0.0.0.0", "[::ffff:127.0.0.1]"):
            if "::" in host and not has_ipv6():
                continue
            self.port = reserve_port(self)
            self.assert_one_new_job(self.launch(0, "--name", host, host="localhost"),
                                    self.launch(1, "--name", host, host=host))


def has_ipv6():
    with contextlib.suppress(OSError), socket.create_server(("::1", 0), family=socket.AF_INET6):
        return True
    return False


if __name__ == "__main__":
    unittest.main()
