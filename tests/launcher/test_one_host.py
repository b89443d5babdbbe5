"""What the processes of a job on one host are given, and how its start can fail."""

import json
import os
import re
import subprocess
import unittest

from harness import ENDLESS, ONE_EPOCH, PUPPET, LauncherTest, unless_rank, values
from programs import clean_environment, run


class Starting(LauncherTest):
    def test_everyone_gets_one_roster_and_one_secret(self):
        launcher = self.start("-n", 5, PUPPET)
        joined = launcher.events("joined", 5)
        self.assertEqual(launcher.finish(), 0)
        for field in ("rank", "launch_rank", "roster_rank"):
            self.assertEqual(values(joined, field), [0, 1, 2, 3, 4])
        for field in ("roster_id", "signature", "node_key"):
            self.assertEqual(values(joined, field), [joined[0][field]] * 5)
        self.assertEqual(values(joined, "ip"), ["127.0.0.1"] * 5)

    def test_without_a_launcher_a_process_is_refused_with_a_line_that_works(self):
        here = {"env": clean_environment(), "cwd": os.path.dirname(ONE_EPOCH)}
        refused = run(["./launcher-one-epoch", "as-usual"], **here)
        self.assertEqual((refused.stdout, refused.returncode != 0), ("", True))
        self.assertIn("`relay run -n 4 ./launcher-one-epoch as-usual`", refused.stderr)
        line = re.search("For a job of one, type `(.*)`", refused.stderr)[1]
        self.assertEqual(run(["sh", "-c", line], **here).stdout, "done\n")

    def test_a_program_that_may_run_alone_does_so_only_without_a_launcher(self):
        self.assertEqual(run([ONE_EPOCH, "may-run-alone"], env=clean_environment()).stdout, "done\n")
        # Only ranks that have joined the launcher's job let it end well.
        self.assertEqual(self.start("-n", 2, ONE_EPOCH, "may-run-alone").finish(), 0)

    def test_a_process_that_asks_for_it_is_a_job_of_one(self):
        asking = clean_environment(RELAY_LAUNCHER="none")
        alone = json.loads(subprocess.check_output([PUPPET], env=asking))
        self.assertEqual((alone["size"], alone["roster_rank"], alone["must_apply"]), (1, 0, False))

    def test_emulated_nodes_are_even_with_the_wider_first(self):
        joined = self.start("-n", 7, "--emulate-nodes", 3, PUPPET).events("joined", 7)
        keys = values(joined, "node_key")
        self.assertEqual([keys.index(key) for key in keys], [0, 0, 0, 3, 3, 5, 5])

    def test_a_thousand_processes_start_under_a_low_soft_descriptor_limit(self):
        launcher = self.start("-n", 1000, *ENDLESS, PUPPET, prefix=["prlimit", "--nofile=256:"])
        self.assertEqual(values(launcher.events("joined", 1000), "roster_rank"), list(range(1000)))
        self.assertEqual(launcher.finish(), 0)

    def test_running_out_of_descriptors_is_a_clear_error(self):
        launcher = self.start("-n", 100, *ENDLESS, PUPPET, prefix=["prlimit", "--nofile=48"])
        self.assertEqual(launcher.finish(), 1)
        self.assertIn("ulimit -n", launcher.errors)

    def test_processes_that_fail_one_after_another_get_one_line(self):
        launcher = self.start("-n", 4, "sh", "-c", "sleep 0.0$((2 * RELAY_RANK)); exit 3")
        self.assertEqual(launcher.finish(), 3)
        self.assertRegex(launcher.errors, "ranks 0-3 on .* exited with code 3")

    def test_arguments_arrive_untouched(self):
        words = ["-n", "--", "[a,b]", "", "plan", "--help", "a b", "++"]
        for separator in ([], ["--"]):
            launcher = self.start("-n", 1, *separator, "printf", r"%s\n", *words)
            self.assertEqual(launcher.remaining_lines(), words)

    def test_flags_become_the_environment(self):
        flags = ("--timeout 2.5 --pause-limit 9 --listen-address 127.0.0.2 --port-range 9000-9001 "
                 "--memory 4M --restart")
        expected = ("RANK=0 SIZE=1 TIMEOUT_S=2.5 PAUSE_LIMIT_S=9 LISTEN_ADDRESS=127.0.0.2 "
                    "PORT_RANGE=9000-9001 MEMORY_BYTES=4M")
        environment = self.start("-n", 1, *flags.split(), "env").remaining_lines()
        for setting in expected.split():
            self.assertIn("RELAY_" + setting, environment)
        self.assertNotIn("RELAY_REPLACEMENT_WAIT_S", " ".join(environment))
        launcher = self.start("-n", 1, "--restart", "env", RELAY_REPLACEMENT_WAIT_S="1")
        self.assertIn("RELAY_REPLACEMENT_WAIT_S=1", launcher.remaining_lines())

    def test_resume_takes_a_value_only_after_an_equals_sign(self):
        for flags, value in [([], []), (["--resume"], ["1"]), (["--resume=12"], ["12"]),
                             (["--resume=any"], ["any"])]:
            launcher = self.start("-n", 1, *flags, "printenv", "RELAY_RESUME")
            self.assertEqual(launcher.remaining_lines(), value)

    def test_only_rank_0_reads_the_input(self):
        launcher = self.start("-n", 3, "sh", "-c", 'echo "$RELAY_RANK:$(cat)"')
        self.assertEqual(sorted(launcher.lines(2)), ["1:", "2:"])
        launcher.process.stdin.write("hello")
        launcher.process.stdin.close()
        self.assertEqual(launcher.remaining_lines(), ["0:hello"])

    def test_a_program_that_never_joins_outlasts_the_timeout(self):
        launcher = self.start("-n", 3, "--startup-timeout", 3, "sh", "-c",
                              "sleep $((RELAY_RANK * 5)); echo ended")
        self.assertEqual((launcher.finish(), launcher.remaining_lines()), (1, ["ended"] * 3))
        self.assertRegex(launcher.errors, r"\Arelay: .*rank 0 .* before it had joined.*\n\Z")


@unittest.skipIf(len(os.sched_getaffinity(0)) < 2, "needs two cores")
class Cores(LauncherTest):
    cores = sorted(os.sched_getaffinity(0))[:2]
    taskset = ["taskset", "-c", ",".join(map(str, cores))]

    def test_crowding_follows_the_allowed_cores_with_and_without_pinning(self):
        for pin in ([], ["--pin"]):
            for count in (2, 3):
                launcher = self.start("-n", count, *pin, PUPPET, prefix=self.taskset)
                crowded = values(launcher.events("joined", count), "crowded")
                self.assertEqual(crowded, [count > 2] * count)

    def test_processes_are_pinned_by_default_only_when_they_fill_the_cores(self):
        for count, flags, cores_each in ((2, [], 1), (2, ["--no-pin"], 2), (1, [], 2), (3, [], 2)):
            with self.subTest(count=count, flags=flags):
                launcher = self.start("-n", count, *flags, *self.obedient_puppet, prefix=self.taskset)
                for pid in values(launcher.events("joined", count), "pid"):
                    self.assertEqual(len(os.sched_getaffinity(pid)), cores_each)

    def test_launchers_on_one_host_share_its_cores_round_robin(self):
        launchers = [
            self.start_node(node, 3, "-n", 1, "--pin", *self.obedient_puppet, prefix=self.taskset)
            for node in range(3)
        ]
        for node, launcher in enumerate(launchers):
            [puppet] = launcher.events("joined", 1)
            self.assertTrue(puppet["crowded"])
            self.assertEqual(os.sched_getaffinity(puppet["pid"]), {self.cores[node % 2]})


class FailingToStart(LauncherTest):
    def test_a_missing_program_is_one_error(self):
        launcher = self.start("-n", 8, "no-such-program")
        self.assertEqual(launcher.finish(), 127)
        self.assertRegex(launcher.errors, r'\Arelay: could not run "no-such-program".*\n\Z')

    def test_flags_that_make_no_sense_are_named(self):
        for flags, named in [
            ("--emulate-nodes 3", "--emulate-nodes"),
            ("--timeout soon", "RELAY_TIMEOUT_S"),
            ("--memory lots", "RELAY_MEMORY_BYTES"),
            ("--checkpoint-dir s3://bucket/saved", "is an address"),
            ("--checkpoint-dir s3:/bucket/saved", "is an address"),
            ("--resume=0", "--resume takes"),
            ("--resume=false", "--resume takes"),
            ("--resume=-1", "--resume takes"),
            ("--resume 3", "write --resume=3"),
            ("--resume any", "write --resume=any"),
            ("--nodes 2", "--rendezvous"),
            ("--nodes 2 --node-rank 2 --rendezvous a:1", "--node-rank"),
            ("--nodes 2 --node-rank 1 --rendezvous a", "HOST:PORT"),
            ("--nodes 2 --node-rank 1 --rendezvous a:1", "RELAY_SECRET"),
        ]:
            launcher = self.start("-n", 2, *flags.split(), "true")
            self.assertNotEqual(launcher.finish(), 0)
            self.assertIn(named, launcher.errors)

    def test_an_exit_before_enrolling_ends_the_start_without_a_timeout(self):
        launcher = self.start("-n", 3, *ENDLESS, *unless_rank(1, "exit 0"))
        self.assertEqual(values(launcher.events("refused", 2), "missing"), [[1], [1]])
        self.assertNotEqual(launcher.finish(), 0)
        self.assertRegex(launcher.errors, "rank 1 on .* exited with code 0 before the job formed")

    def test_a_timeout_names_the_missing_rank_and_ends_it(self):
        stuck = unless_rank(1, "trap '' TERM; kill -STOP $$; sleep 1000")
        launcher = self.start("-n", 3, "--startup-timeout", 5, *stuck)
        self.assertEqual(values(launcher.events("refused", 2), "missing"), [[1], [1]])
        self.assertNotEqual(launcher.finish(), 0)
        self.assertIn("for lack of rank 1:", launcher.errors)

    def test_a_process_may_join_only_once(self):
        launcher = self.start("-n", 1, "sh", "-c", '"$0"; "$0"', PUPPET)
        launcher.events("joined", 1)
        self.assertIn("already joined", launcher.events("refused", 1)[0]["message"])


if __name__ == "__main__":
    unittest.main()
