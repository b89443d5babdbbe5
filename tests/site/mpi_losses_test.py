"""The flags of docs/launchers.md keep survivors alive under mpirun and mpiexec."""

from losses import CONVENER_AND_A_STEWARD, ENDLESS, RECOVERING, LossTest
from mpi import MPIEXEC, MPIRUN
from site_harness import main

# The shell turns a death by a signal into an exit code.
IN_A_SHELL = ["sh", "-c", '"$@"; exit', "-"]


class OpenMpi(LossTest):
    rank_variable = "OMPI_COMM_WORLD_RANK"

    def test_survivors_carry_on_with_the_flag_and_a_shell(self):
        flag = ["--mca", "orte_abort_on_non_zero_status", 0]
        run = self.start(*MPIRUN, *flag, *IN_A_SHELL, *RECOVERING)
        self.kill_ranks(CONVENER_AND_A_STEWARD)
        self.check_recovered(run, CONVENER_AND_A_STEWARD, exit_code=0)

    def test_without_them_the_job_is_ended(self):
        run = self.start(*MPIRUN, *ENDLESS)
        self.kill_ranks([3])
        self.check_ended_by_launcher(run)


class Mpich(LossTest):
    rank_variable = "PMI_RANK"

    def test_survivors_carry_on_with_a_shell(self):
        run = self.start(*MPIEXEC, *IN_A_SHELL, *RECOVERING)
        self.kill_ranks(CONVENER_AND_A_STEWARD)
        self.check_recovered(run, CONVENER_AND_A_STEWARD, exit_code=137)

    def test_without_it_the_job_is_ended(self):
        run = self.start(*MPIEXEC, *ENDLESS)
        self.kill_ranks([3])
        self.check_ended_by_launcher(run)


main()
