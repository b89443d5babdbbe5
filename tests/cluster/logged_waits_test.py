"""Where a deadlock can't be told from a slow program, the log says who waits in what (P5)."""

import pathlib
import unittest

import programs


class Log(unittest.TestCase):
    def check(self, scenario, pattern):
        release = pathlib.Path(programs.temporary_folder(self)) / "release"
        client = [programs.program("cluster-client"), f"Standstill.Logged{scenario}"]
        with programs.started(programs.launcher(2, 1) + client, {"RELEASE": str(release)}) as job:
            line = next((line for line in job.stderr if "nothing has moved" in line), "")
            release.touch()
            self.assertRegex(line, pattern)
            self.assertEqual(programs.finish(job).returncode, 0)

    def test_finish(self):
        self.check("FinishBesideALoop", "rank 0 waits for rank 1 in an epoch of conveyor 0, "
                   "and rank 1 waits for rank 0 to finish a phase")

    def test_container(self):
        self.check("ContainerBesideAnOpenLoop", "rank 1 waits for rank 0 to make conveyor 1, "
                   "and rank 0 only advances other conveyors")

    def test_epochs(self):
        self.check("EpochsInDifferingOrder", "rank 0 waits for rank 1 in an epoch of conveyor 1, "
                   "and rank 1 waits for rank 0 in an epoch of conveyor 0")

    def test_cap(self):
        self.check("CapBesideALoop",
                   "rank 0 waits for rank 1 to take its updates, which overflow_b")


if __name__ == "__main__":
    unittest.main()
