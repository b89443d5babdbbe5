"""The flags of docs/launchers.md keep survivors alive under srun, and the sbatch example has them."""

import re
import shlex
import subprocess

from losses import AT_LENGTH, ENDLESS, RANK_0_AND_A_NODE, RECOVERING, AgentFaults, LossTest, kill
from programs import SOURCE
from site_harness import BIN, main
from slurm import ENVIRONMENT, SRUN, AsSlurmUser, start_slurm

EXAMPLE = ["sbatch", "--wait", BIN / "relay.sbatch", *AT_LENGTH]
RECIPE = shlex.split(re.search(r"^    srun (--no-kill .*) PROGRAM ARGS$",
                               (SOURCE / "docs/launchers.md").read_text(), re.M)[1])
MPICH_RECIPE = shlex.split(re.search(r"^    (.*mpiexec sh .*) PROGRAM ARGS$",
                                     (SOURCE / "docs/launchers.md").read_text(), re.M)[1]
                           .replace("mpiexec", "mpiexec.mpich"))


class Losses(AsSlurmUser, AgentFaults, LossTest):
    forgiving_launcher = [*SRUN, "--kill-on-bad-exit=0", "--wait=0"]
    rank_variable = "SLURM_PROCID"

    def test_survivors_carry_on_with_the_flags(self):
        run = self.start(*SRUN, "--kill-on-bad-exit=0", "--wait=0", *RECOVERING)
        self.kill_ranks(RANK_0_AND_A_NODE)
        self.check_recovered(run, RANK_0_AND_A_NODE, exit_code=137)

    def test_the_output_is_whole_after_a_kill(self):
        script = """case $SLURM_PROCID in
                      0) sleep 1; for line in $(seq 2000); do echo "line $line"; done ;;
                      1) kill -KILL $$ ;;
                    esac"""
        for _ in range(3):
            run = self.start(*SRUN, *RECIPE, "sh", "-c", script)
            run.finish()
            self.assertEqual(run.output.count("line "), 2000)

    def test_its_shell_outlasts_a_signal_that_slurm_sends_to_all(self):
        self.succeed(self.start(*SRUN, *RECIPE, "sh", "-c", "kill -USR1 $PPID"))

    def test_mpich_in_an_allocation_outlives_a_hosts_only_rank(self):
        script = "case $PMI_RANK in 1) kill -KILL $$ ;; *) sleep 4; echo survived ;; esac"
        run = self.start("salloc", "-N3", "-n3", "env", *MPICH_RECIPE, "sh", "-c", script)
        run.finish()
        self.assertEqual(run.output.count("survived"), 2, run.output)

    def test_a_host_whose_processes_died_still_votes(self):
        run, agents = self.start_with_agents()
        pids = self.wait_for_traffic()
        kill([pids[0], pids[1], agents[1]])
        self.check_went_on(run, [0, 1, 2, 3], agents)

    def test_without_them_the_job_is_ended(self):
        run = self.start(*SRUN, *ENDLESS)
        self.kill_ranks([3])
        self.check_ended_by_launcher(run)

    def test_the_example_outlives_a_process_and_succeeds(self):
        run = self.start(*EXAMPLE)
        self.kill_ranks([0])
        self.check_recovered(run, [0], exit_code=0)


class NodeLoss(AsSlurmUser, LossTest):
    """Runs last, by its name, because the node stays down."""

    rank_variable = "SLURM_PROCID"

    def test_the_example_outlives_a_node_and_succeeds(self):
        run = self.start(*EXAMPLE)
        self.wait_for_traffic()
        kill(map(int, subprocess.check_output(["ip", "netns", "pids", "node2"]).split()))
        # Slurm would take minutes to find that out.
        subprocess.run(["scontrol", "update", "nodename=node2", "state=down", "reason=test"],
                       env=ENVIRONMENT, check=True)
        self.check_recovered(run, [2, 3], exit_code=0)


main(start_slurm)
