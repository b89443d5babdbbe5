"""MPI's launchers in a batch script, whose own variables they pass on to the ranks."""

import shlex

from site_harness import BRIEFLY, SiteTest, main
from slurm import SRUN, AsSlurmUser, start_slurm


class BatchScripts(AsSlurmUser, SiteTest):
    def test_either_mpi_launcher_starts_one_job(self):
        for launcher in ("mpirun.openmpi", "mpiexec.mpich"):
            command = shlex.join(map(str, [launcher, *BRIEFLY]))
            run = self.start("sbatch", "--wait", *SRUN[1:], "--output=out", "--wrap", command)
            code = run.finish().code
            output = (self.home / "out").read_text()
            self.assertEqual(code, 0, output)
            self.assertIn('"processes":6,', output)


main(start_slurm)
