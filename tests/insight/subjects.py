"""Starts jobs of subject.cpp, gives them orders, and asks for their status."""

import json
import os
import signal
import subprocess
import time

from harness import RELAY, LauncherTest
from programs import PATIENCE_S, clean_environment, program, state_of, wait_until

SUBJECT = program("insight-subject")


def relay(*arguments):
    return subprocess.run([RELAY, *map(str, arguments)], env=clean_environment(),
                          capture_output=True, text=True, timeout=PATIENCE_S)


def merged(*arguments):
    answer = relay("report", "--json", *arguments)
    assert answer.returncode == 0, answer.stderr
    return json.loads(answer.stdout)


def reasons(groups):
    return {group["reason"]: group["ranks"] for group in groups}


class SubjectTest(LauncherTest):
    def start_job(self, size, nodes, *flags, **environment):
        job = self.start("-n", size, "--emulate-nodes", nodes, *flags, SUBJECT, self.folder,
                         **environment)
        self.members = job.events("joined", size)
        return job

    def tell(self, *orders):
        for order in orders:
            (self.folder / order).touch()

    def rescind(self, order):
        (self.folder / order).unlink()

    def pause(self, *ranks):
        for rank in ranks:
            pid = self.members[rank]["pid"]
            os.kill(pid, signal.SIGSTOP)
            wait_until(lambda: state_of(pid) == "T", "it has stopped")

    def resume(self, *ranks):
        for rank in ranks:
            os.kill(self.members[rank]["pid"], signal.SIGCONT)

    def status_when(self, pid, condition):
        """The first status that meets the condition. A job takes a moment to get anywhere."""
        deadline = time.monotonic() + PATIENCE_S
        while True:
            answer = relay("status", "--pid", pid, "--json", "--interval", 0.3, "--wait", 1)
            if answer.returncode == 0 and condition(status := json.loads(answer.stdout)):
                return status
            self.assertLess(time.monotonic(), deadline, answer.stdout + answer.stderr)

    def wait_for_traffic(self, job):
        self.status_when(job.pid, lambda status: len(status["hottest_targets"]) > 1
                         and status["conveyors"][0]["ranks"]["open"] == status["processes"])
