"""The flags of docs/launchers.md keep survivors alive under mpirun and mpiexec."""

import os
import shlex
import subprocess
import tempfile

from losses import ENDLESS, RANK_0_AND_A_NODE, RECOVERING, AgentFaults, LossTest, kill
from mpi import MPIEXEC, MPIRUN
from site_harness import BENCH, main

# The shell turns a death by a signal into an exit code.
IN_A_SHELL = ["sh", "-c", '"$@"; exit', "-"]
# Open MPI either ends the job for a rank's exit code or forgets it, so the codes go to a file.
NOTING = '"$@" || { code=$?; test -e "$0" && echo "a rank exited with $code" >>"$0"; }'
MPIRUN_AND_A_FILE = [
    "sh", "-c", f"""failures=$(mktemp -p ~)
    {shlex.join(map(str, MPIRUN))} sh -c '{NOTING}' "$failures" "$@" ||
      echo "mpirun failed" >>"$failures"
    diff /dev/null "$failures" """, "-"]


class OpenMpi(AgentFaults, LossTest):
    forgiving_launcher = [*MPIRUN, "--mca", "orte_abort_on_non_zero_status", 0, *IN_A_SHELL]
    rank_variable = "OMPI_COMM_WORLD_RANK"

    def test_survivors_carry_on_with_the_flag_and_a_shell(self):
        flag = ["--mca", "orte_abort_on_non_zero_status", 0]
        run = self.start(*MPIRUN, *flag, *IN_A_SHELL, *RECOVERING)
        self.kill_ranks(RANK_0_AND_A_NODE)
        self.check_recovered(run, RANK_0_AND_A_NODE, exit_code=0)

    def test_so_they_do_with_a_file_for_the_exit_codes(self):
        run = self.start(*MPIRUN_AND_A_FILE, *RECOVERING)
        self.kill_ranks(RANK_0_AND_A_NODE)
        self.check_recovered(run, RANK_0_AND_A_NODE, exit_code=1)

    def test_with_that_only_a_job_that_finished_exits_with_0(self):
        self.succeed(self.start(*MPIRUN_AND_A_FILE, BENCH, "--items", 1000))
        run = self.start(*MPIRUN_AND_A_FILE, *(word for word in ENDLESS if word != "--recover"))
        self.kill_ranks([3])
        self.check_ended_by_launcher(run)

    def test_nor_does_a_script_under_set_e_go_on_if_mpirun_itself_fails(self):
        recipe = MPIRUN_AND_A_FILE[2].replace(shlex.join(map(str, MPIRUN)), "false")
        with tempfile.TemporaryDirectory() as home:
            script = subprocess.run(["sh", "-ec", recipe + "\ntrue"], stdout=subprocess.DEVNULL,
                                    env={**os.environ, "HOME": home})
        self.assertEqual(script.returncode, 1)

    def test_a_host_whose_processes_have_died_keeps_its_vote(self):
        # Had the first host left, the last would be half of the rest, and not the lower half.
        run, agents = self.start_with_agents()
        pids = self.wait_for_traffic()
        kill([pids[0], pids[1], agents[1]])
        self.check_went_on(run, [0, 1, 2, 3], agents)

    def test_without_them_the_job_is_ended(self):
        run = self.start(*MPIRUN, *ENDLESS)
        self.kill_ranks([3])
        self.check_ended_by_launcher(run)


class Mpich(AgentFaults, LossTest):
    forgiving_launcher = [*MPIEXEC, *IN_A_SHELL]
    rank_variable = "PMI_RANK"

    def test_survivors_carry_on_with_a_shell(self):
        run = self.start(*MPIEXEC, *IN_A_SHELL, *RECOVERING)
        self.kill_ranks(RANK_0_AND_A_NODE)
        self.check_recovered(run, RANK_0_AND_A_NODE, exit_code=137)

    def test_without_it_the_job_is_ended(self):
        run = self.start(*MPIEXEC, *ENDLESS)
        self.kill_ranks([3])
        self.check_ended_by_launcher(run)


main()
