"""Status and statistics work under MPI's launchers, where Relay has no launcher of its own."""

import shutil
import subprocess
import unittest

from programs import PATIENCE_S, clean_environment, skip_script
from subjects import SUBJECT, SubjectTest, merged, relay

OPEN_MPI = ["mpirun.openmpi", "--allow-run-as-root", "--oversubscribe"]
MPICH = ["mpiexec.mpich"]


class OtherLaunchers(SubjectTest):
    def watch_under(self, launcher):
        path = self.folder / "stats.json"
        with subprocess.Popen([*launcher, "-n", "3", SUBJECT, self.folder],
                              env=clean_environment(RELAY_STATS=str(path)), cwd=self.folder,
                              stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL) as job:
            try:
                self.status_when(job.pid, lambda status: status["answered"] == 3)
            finally:
                self.tell("close")
            self.assertEqual(job.wait(PATIENCE_S), 0)
        rows = merged(path)["processes"]
        self.assertEqual([row["reported"] for row in rows], [True] * 3)
        # The next job never forms.
        subprocess.run([*launcher, "-n", "2", "sh", "-c",
                        '[ ${PMI_RANK-$OMPI_COMM_WORLD_RANK} = 1 ] || exec "$0" "$1"', SUBJECT,
                        self.folder], cwd=self.folder, capture_output=True, timeout=PATIENCE_S,
                       env=clean_environment(RELAY_STATS=str(path), RELAY_STARTUP_TIMEOUT_S="1"))
        self.assertIn("nothing of the job that was started last", relay("report", path).stderr)

    def test_open_mpi(self):
        self.watch_under(OPEN_MPI)

    def test_mpich(self):
        self.watch_under(MPICH)


if __name__ == "__main__":
    if not all(shutil.which(launcher[0]) for launcher in (OPEN_MPI, MPICH)):
        skip_script("this needs Open MPI and MPICH")
    unittest.main()
