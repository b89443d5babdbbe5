"""`relay status` tells the truth about a running job, and only to its user."""

import json
import os
import shutil
import subprocess
import unittest

from harness import RELAY
from programs import PATIENCE_S, clean_environment, new_job, skip_case, started, wait_until
from subjects import SUBJECT, SubjectTest, reasons, relay

# Prints the status as each of two hosts sees it.
TWO_HOSTS = """
launch="run -n 2 --nodes 2 --rendezvous 192.0.2.1:7000"
ip link set lo up
ip link add near type veth peer name far
ip address add 192.0.2.1/24 dev near && ip link set near up
unshare --net sh -c 'until ip address add 192.0.2.2/24 dev far; do sleep 0.05; done
                     ip link set lo up && ip link set far up && exec "$@"' \
  sh "$0" $launch --node-rank 1 "$1" "$2" >/dev/null &
until [ "$(readlink /proc/$!/ns/net)" != "$(readlink /proc/$$/ns/net)" ]; do sleep 0.05; done
far=$!; ip link set far netns $far
"$0" $launch --node-rank 0 "$1" "$2" >/dev/null &
until "$0" status --json; do sleep 0.1; done
nsenter --net --target $far "$0" status --json
touch "$2/close"; wait
"""


class Status(SubjectTest):
    def wait_until_waiting_for(self, job, expected):
        return self.status_when(job.pid, lambda status: reasons(status["waiting_for"]) == expected)

    def assert_ends_well(self, job):
        self.tell("close")
        self.assertEqual(job.finish(), 0, job.errors)

    def test_names_the_epoch_the_rate_and_the_hot_target(self):
        self.tell("hot")
        job = self.start_job(6, 3)
        status = self.status_when(job.pid, lambda status: status["answered"] == 6
                                  and status["hottest_targets"] and not status["waiting_for"]
                                  and status["conveyors"][0]["ranks"]["open"] == 6
                                  and 0.7 < status["hottest_targets"][0]["share"] < 0.9)
        self.assertEqual((status["state"], status["processes"], status["nodes"]), ("running", 6, 3))
        self.assertEqual(status["conveyors"][0]["epoch"], 1)
        self.assertEqual(status["hottest_targets"][0]["rank"], 1)
        self.assertGreater(status["wire_bytes_per_s"], 0)
        self.assert_ends_well(job)
        self.assertEqual(job.errors, "")

    def test_names_the_paused_and_nobody_behind_them(self):
        job = self.start_job(8, 4)
        self.wait_for_traffic(job)
        self.pause(0, 5)
        status = self.wait_until_waiting_for(job, {"paused": [0, 5]})
        self.assertEqual(reasons(status["not_answering"]), {"paused": [0, 5]})
        text = relay("status", "--pid", job.pid).stdout
        self.assertRegex(text, r"waiting for +ranks 0, 5 \(on .*\): paused")
        self.resume(0, 5)
        self.assert_ends_well(job)

    def test_names_one_whose_death_a_paused_launcher_has_not_told(self):
        job = self.start_job(4, 1)
        self.wait_for_traffic(job)
        with self.in_one_list([job]):
            self.kill(self.members[3:])
            self.wait_until_waiting_for(job, {"gone untold": [3]})

    def test_counts_all_items_of_short_epochs(self):
        for orders in (["brief"], ["brief", "discard"]):
            self.tell(*orders)
            job = self.start_job(1, 1)
            job.events("finished", 1)
            status = self.status_when(job.pid, lambda status: True)
            self.assertEqual((status["pushed"], status["delivered"]), (100, 100))

    def test_says_so_if_all_on_this_host_are_paused(self):
        job = self.start_job(2, 1)
        self.pause(0, 1)
        answer = relay("status", "--pid", job.pid, "--wait", 0.2)
        self.assertEqual(answer.returncode, 1)
        self.assertIn("no answer from launch ranks 0-1", answer.stderr)
        self.assertIn("another version", answer.stderr)

    def test_a_busy_application_answers_and_is_named(self):
        job = self.start_job(4, 2)
        self.wait_for_traffic(job)
        self.tell("busy-2")
        self.assertEqual(self.wait_until_waiting_for(job, {"busy": [2]})["answered"], 4)

    def test_full_queues_lead_to_the_rank_that_does_not_pull(self):
        self.tell("deaf-3")
        job = self.start_job(8, 4, RELAY_HOPS="3", RELAY_MEMORY_BYTES="1M")
        status = self.status_when(job.pid, lambda status: status["state"] == "stalled"
                                  and reasons(status["waiting_for"]) == {"not pulling": [3]})
        self.assertGreater(status["fullest_queues"][0]["share_of_time_full"], 0.5)

    def test_names_the_last_to_close(self):
        self.tell("close-0", "close-1", "close-3")
        self.wait_until_waiting_for(self.start_job(4, 2), {"not closed": [2]})

    def test_names_one_that_has_not_begun(self):
        self.tell("late-1")
        job = self.start_job(4, 2)
        self.status_when(job.pid, lambda status: reasons(status["waiting_for"]) == {"busy": [1]}
                         and status["conveyors"][0]["ranks"]["elsewhere"] == 1)

    def test_follows_a_job_through_a_loss_and_a_regroup(self):
        job = self.start_job(6, 3)
        self.wait_for_traffic(job)
        self.kill(self.members[:1])
        status = self.status_when(job.pid, lambda status: status["state"] == "failed")
        self.assertEqual(status["failure"]["lost"], [0])
        self.assertEqual(reasons(status["not_answering"])["gone"], [0])
        self.tell("regroup")
        status = self.status_when(job.pid, lambda status: status["state"] == "running"
                                  and status["answered"] == 5)
        self.assertEqual((status["generation"], status["launch_ranks"]), (1, [1, 2, 3, 4, 5]))
        self.assert_ends_well(job)

    def test_a_process_that_was_left_behind_leads_to_the_new_generation(self):
        job = self.start_job(4, 2, "--pause-limit", 3)
        self.wait_for_traffic(job)
        self.tell("busy-3", "regroup")
        status = self.status_when(self.members[3]["pid"], lambda status: status["generation"] == 1)
        self.assertEqual(status["launch_ranks"], [0, 1, 2])

    def test_one_launchers_processes_lead_to_the_others(self):
        launchers = [self.start_node(node, 2, "-n", 2, SUBJECT, self.folder) for node in range(2)]
        self.status_when(launchers[1].pid, lambda status: status["answered"] == 4)

    def test_needs_no_launcher(self):
        with subprocess.Popen([SUBJECT, self.folder], env=clean_environment(RELAY_LAUNCHER="none"),
                              stdout=subprocess.DEVNULL) as alone:
            try:
                self.status_when(alone.pid, lambda status: status["state"] == "running")
            finally:
                self.tell("close")

    def test_offers_a_choice_of_several_jobs(self):
        self.start_job(2, 1)
        self.start_job(3, 1)
        answer = relay("status", "--pid", os.getpid())
        self.assertEqual(answer.returncode, 1)
        self.assertIn("you have 2 jobs", answer.stderr)
        self.assertRegex(answer.stderr, r"relay status --pid \d+ +insight-subject, [23] process")

    def test_shows_each_job_of_a_process_that_is_in_two(self):
        self.tell("twice")
        alone = clean_environment(RELAY_LAUNCHER="none")
        subject = self.enterContext(started([SUBJECT, self.folder], env=alone))

        def states():
            answer = relay("status", "--pid", subject.pid, "--json", "--interval", 0.3)
            return sorted(json.loads(line)["state"] for line in answer.stdout.splitlines())

        wait_until(lambda: states() == ["between epochs", "running"], "both jobs are shown")

    def test_finds_the_only_job_without_arguments(self):
        apart = ["unshare", "--map-root-user", "--pid", "--fork", "--mount-proc", "--kill-child"]
        if subprocess.run([*apart, "true"], capture_output=True).returncode != 0:
            skip_case(self, "it needs a PID namespace, to hide the other tests' jobs")
        script = ('"$0" run -n 3 "$1" "$2" >/dev/null & until "$0" status --json; do sleep 0.1; done;'
                  'touch "$2/close"; wait')
        answer = subprocess.run([*apart, "sh", "-c", script, RELAY, SUBJECT, self.folder],
                                env=clean_environment(), capture_output=True, timeout=PATIENCE_S)
        self.assertEqual(json.loads(answer.stdout)["processes"], 3)

    def test_reaches_a_host_that_shares_proc_but_not_the_network(self):
        apart = ["unshare", "--map-root-user", "--net", "--pid", "--fork", "--mount-proc",
                 "--kill-child"]
        trial = subprocess.run([*apart, "ip", "link", "add", "type", "veth"], capture_output=True)
        if trial.returncode != 0:
            skip_case(self, "it needs network and PID namespaces")
        answer = subprocess.run([*apart, "sh", "-c", TWO_HOSTS, RELAY, SUBJECT, self.folder],
                                env=clean_environment(RELAY_SECRET="two hosts under one /proc",
                                                      **new_job()),
                                capture_output=True, timeout=PATIENCE_S)
        absent = [json.loads(line)["not_answering"] for line in answer.stdout.splitlines()]
        self.assertEqual(absent, [[], []], answer.stderr)

    def test_another_user_is_told_nothing(self):
        if os.geteuid() != 0:
            skip_case(self, "it needs root, to act as another user")
        job = self.start_job(2, 1)
        self.wait_for_traffic(job)
        self.folder.chmod(0o755)
        # A sanitizer could not write its reports as that user.
        answer = subprocess.run([shutil.copy(RELAY, self.folder), "status", "--pid", str(job.pid)],
                                user=65534, group=65534, env={}, capture_output=True, text=True)
        self.assertEqual((answer.returncode, answer.stdout), (1, ""))
        self.assertIn("found no job of yours", answer.stderr)


if __name__ == "__main__":
    unittest.main()
