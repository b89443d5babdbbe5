"""Under another launcher, with a PID namespace for each rank. The agent lives in its starter's, and
the kernel kills it when that rank ends.
"""

import os
import subprocess
import unittest
from pathlib import Path

import programs
from harness import ONE_EPOCH

CONTAINER = ["unshare", "--pid", "--fork", "--kill-child",
             *([] if os.geteuid() == 0 else ["--map-current-user"])]


def family_of(pid):
    try:
        children = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
    except OSError:
        return []
    return [pid, *(each for child in children for each in family_of(int(child)))]


def stopped_in(rank):
    return [pid for pid in family_of(rank.pid) if programs.state_of(pid) == "T"]


class Containers(unittest.TestCase):
    def start(self, *orders):
        """A rank for each order. The shell is there because a first process gets no signals."""
        variables = {"RELAY_JOIN_DIR": str(programs.temporary_folder(self)),
                     "OMPI_COMM_WORLD_SIZE": str(len(orders)), "PMIX_NAMESPACE": "test",
                     "RELAY_COMMANDS_DIFFER": "1"}
        return [self.enterContext(programs.started(
            [*CONTAINER, "sh", "-c", '"$@"; exit $?', "-", ONE_EPOCH, order],
            variables | {"OMPI_COMM_WORLD_RANK": str(rank)})) for rank, order in enumerate(orders)]

    def test_the_starters_exit_waits_for_no_other_rank(self):
        starter, _ = self.start("-", "hang-after")
        result = programs.finish(starter, programs.PATIENCE_S)
        self.assertEqual((result.returncode, result.stdout), (0, "done\n"), result.stderr)

    def test_a_paused_rank_does_not_hold_back_the_news_of_the_starters_crash(self):
        starter, paused, other = self.start("stop-within", "stop-within", "-")
        programs.wait_until(lambda: stopped_in(starter) and stopped_in(paused), "two have stopped")
        starter.kill()
        self.assertEqual(programs.finish(other, programs.PATIENCE_S).returncode, 3)


if __name__ == "__main__":
    if subprocess.run([*CONTAINER, "true"], check=False).returncode != 0:
        programs.skip_script("this needs a PID namespace")
    unittest.main()
