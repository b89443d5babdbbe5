"""A batch job that Slurm queues again runs the same script, and goes on from its directory."""

import os
import re
import shutil
import time

from site_harness import SiteTest, main, wait_until
from slurm import SRUN, AsSlurmUser, start_slurm

PROGRAM = "launcher-gated-phases . 3"


class Requeue(AsSlurmUser, SiteTest):
    def output(self):
        return (self.home / "out").read_text() if (self.home / "out").exists() else ""

    def assert_goes_on(self, shape, script):
        gates = [self.home / f"making-1-{rank}" for rank in range(6)]
        for gate in gates:
            gate.write_text("hold")
        (self.home / "batch").write_text(f"#!/bin/sh -e\nexport WORK=sample\n{script}\necho done\n")
        job = self.succeed(self.start("sbatch", "--parsable", "--requeue", *shape,
                                      "--open-mode=append", "--output=out", "batch")).output.strip()
        wait_until(lambda: self.output().count("held making 1") == 6, "all are in phase 1")

        self.succeed(self.start("scontrol", "requeuehold", job))
        wait_until(lambda: "PENDING" in self.start("squeue", "-o%T", "-j", job).finish().output,
                   "the job is queued again")
        for gate in gates:
            gate.unlink()
        # Slurm would wait two minutes. Its nodes refuse a job only in the second that it was ended.
        time.sleep(2)
        self.succeed(self.start("scontrol", "release", job))
        self.succeed(self.start("scontrol", "update", f"JobId={job}", "StartTime=now"))
        wait_until(lambda: "done\n" in self.output(), "the script has ended well")
        self.assertEqual(re.findall(r"^(?:restored|ended|wrong).*", self.output(), re.MULTILINE),
                         ["restored 0 with 6", "restored 1 with 6", "ended with 6"], self.output())

    def test_under_relay_run(self):
        (self.home / "job.secret").touch(0o600)
        (self.home / "job.secret").write_text(os.urandom(24).hex())
        shutil.chown(self.home / "job.secret", self.user)
        shape = ["--nodes=3", "--exclusive"]
        self.assert_goes_on(shape, f"""first=$(scontrol show hostnames | head -n 1)
            srun --ntasks-per-node=1 --no-kill --kill-on-bad-exit=0 --wait=0 \\
              sh -c 'exec relay run --nodes $SLURM_NNODES --node-rank $SLURM_NODEID "$@"' - \\
              -n 2 --name job$SLURM_JOB_ID --checkpoint-dir saved --resume=any \\
              --rendezvous $first:7000 --secret-file job.secret {PROGRAM}""")
        self.assertIn("a new one goes on from", self.output())

    def test_under_srun_alone(self):
        self.assert_goes_on(SRUN[1:], f"RELAY_CHECKPOINT_DIR=saved RELAY_RESUME=any srun {PROGRAM}")


main(start_slurm)
