"""MPI's launchers in a batch script, whose own variables they pass on to the ranks."""

import re
import shlex

from site_harness import BRIEFLY, SiteTest, main
from slurm import SRUN, AsSlurmUser, start_slurm

UNSEEN = "sees no launcher"


def outcomes_in(output):
    """For each program in turn, the size of its job or its refusal."""
    return re.findall(rf'(?<="processes":)\d+|{UNSEEN}', output)


class BatchScripts(AsSlurmUser, SiteTest):
    def test_either_mpi_launcher_starts_one_job(self):
        for launcher in ("mpirun.openmpi", "mpiexec.mpich"):
            command = shlex.join(map(str, [launcher, *BRIEFLY]))
            run = self.start("sbatch", "--wait", *SRUN[1:], "--output=out", "--wrap", command)
            code = run.finish().code
            output = (self.home / "out").read_text()
            self.assertEqual(code, 0, output)
            self.assertIn('"processes":6,', output)

    def test_the_variables_of_a_rank_that_has_submitted_the_script_do_not_count(self):
        program = shlex.join(map(str, BRIEFLY))
        (self.home / "batch").write_text(
            f"#!/bin/sh -e\n! {program}\n! (unset SLURM_STEP_NUM_TASKS PMIX_RANK; {program})\n"
            f"srun true\nmpiexec.mpich {program}\n")
        submit = f"sbatch --wait {shlex.join(SRUN[1:])} --output=out batch"
        run = self.start("srun", "--mpi=pmix", "--wait=0", "-N1", "-n2", "sh", "-c",
                         f"[ $SLURM_PROCID = 0 ] || {submit}")
        code = run.finish().code
        output = (self.home / "out").read_text()
        self.assertEqual((code, outcomes_in(output)), (0, [UNSEEN, UNSEEN, "6"]), output)

    def submit_under(self, submitter, script):
        self.start(*submitter.split(), "-n", 1, "sbatch", "--wait", *SRUN[1:], "--output=out",
                   "--wrap", script.replace("PROGRAM", shlex.join(map(str, BRIEFLY)))).finish()
        return (self.home / "out").read_text()

    def test_nor_do_they_in_the_scripts_own_steps(self):
        for submitter in ("mpirun.openmpi --bind-to none", "mpiexec.mpich", "relay run"):
            with self.subTest(submitter):
                output = self.submit_under(submitter, "PROGRAM; srun PROGRAM")
                self.assertEqual(outcomes_in(output), [UNSEEN, "6"], output)
                (self.home / "out").unlink()

    def test_the_script_does_not_slip_into_the_directory_of_its_submitter(self):
        output = self.submit_under("relay run --checkpoint-dir saved", "PROGRAM")
        self.assertIn("RELAY_CHECKPOINT_DIR", output)
        self.assertNotIn('"processes":1', output)


main(start_slurm)
