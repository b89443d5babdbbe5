"""Kills ranks of relay-bench in the middle of its traffic, and checks what the survivors report."""

import contextlib
import json
import os
import signal
from pathlib import Path

from site_harness import BENCH, SiteTest, wait_until

SIZE = 6
# Seconds of work, so that the kill comes long before the end.
AT_LENGTH = ["--items", 500_000, "--epochs", 200, "--report-dir", "reports"]
RECOVERING = [BENCH, "--recover", *AT_LENGTH]
# No launcher can be too slow to end this before it finishes.
ENDLESS = [BENCH, "--recover", "--items", 500_000, "--epochs", 10**9, "--report-dir", "reports"]
# Rank 0 convened the job, and one of the two ranks on node2 was that node's steward.
CONVENER_AND_A_STEWARD = [0, 2, 3]


def conveying_ranks(rank_variable):
    """The process id of each rank that has got as far as mapping rings."""
    found = {}
    for folder in Path("/proc").glob("[0-9]*"):
        try:
            if (folder / "exe").readlink() != BENCH:
                continue
            if (folder / "maps").read_text().count("memfd:relay") <= 2:
                continue
            words = (folder / "environ").read_text().split("\0")
        except OSError:
            continue
        variables = dict(word.partition("=")[::2] for word in words)
        found[int(variables[rank_variable])] = int(folder.name)
    return found


def kill(pids):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)


class LossTest(SiteTest):
    rank_variable = None

    def wait_for_traffic(self):
        wait_until(lambda: len(conveying_ranks(self.rank_variable)) == SIZE, "all ranks convey")
        return conveying_ranks(self.rank_variable)

    def kill_ranks(self, ranks):
        pids = self.wait_for_traffic()
        kill(pids[rank] for rank in ranks)

    def verified_reports(self):
        reports = [json.loads(path.read_text()) for path in self.home.glob("reports/*.json")]
        return {report["rank"]: report for report in reports if report["verified"]}

    def check_recovered(self, run, lost, exit_code):
        """Every survivor names exactly those ranks, has regrouped and has verified the phase."""
        run.finish()
        found = {rank: (report["lost"], report["generation"] > 0)
                 for rank, report in self.verified_reports().items()}
        survivors = set(range(SIZE)) - set(lost)
        self.assertEqual(found, {rank: (lost, True) for rank in survivors}, run.output)
        self.assertEqual(run.code, exit_code, run.output)

    def check_ended_by_launcher(self, run):
        run.finish()
        self.assertEqual(self.verified_reports(), {}, run.output)
        self.assertNotEqual(run.code, 0, run.output)
