"""Jobs under Open MPI's mpirun and MPICH's mpiexec, with and without MPI in the program."""

import os
import signal
import socket

from mpi import MPIEXEC, MPIRUN, OVER_TCP, TEAMS, teams_in
from programs import skip_case
from site_harness import BIN, BRIEFLY, HOSTS, SiteTest, main, wait_until, with_last_rank_held


def can_listen_on(port):
    try:
        socket.create_server(("", port)).close()
    except OSError:
        return False
    return True


class EitherMpi:
    def test_a_program_starts_unchanged_on_three_hosts(self):
        self.check_verified(self.start(*self.launcher, *BRIEFLY), (6, 3))

    def test_a_program_starts_on_one_host(self):
        self.check_verified(self.start(*self.local_launcher, "-n", 4, *BRIEFLY), (4, 1))

    def test_a_rank_without_the_launchers_variables_is_no_job_of_one(self):
        logged = ["/bin/sh", "-c", 'exec "$@" 2>>errors', "-", *BRIEFLY]
        run = self.start(*self.local_launcher, "-n", 2, "env", "-i", f"PATH={BIN}", *logged)
        self.assertNotEqual(run.finish().code, 0)
        self.assertIn("sees no launcher", (self.home / "errors").read_text(), run.output)

    def test_reads_that_come_late_to_another_rank_are_not_dropped(self):
        self.check_late_reads_are_refused([*self.local_launcher, "-n", 2], self.rank_variable)

    def test_a_plain_pipe_is_counted_unless_the_launcher_gives_other_ranks_one_too(self):
        (self.home / "in.fa").write_text(">a\nAAAAA\n")
        run = self.start("sh", "-c", 'cat in.fa | "$@"', "-", *self.local_launcher, "-n", 2, "sh",
                         "-c", "exec relay-kmer count -q -k 3 - --dump out 2>>errors")
        if self.rank_variable == "PMI_RANK":
            self.assertNotEqual(run.finish().code, 0)
            self.assertIn("Give the other ranks /dev/null", (self.home / "errors").read_text())
        else:
            self.succeed(run)
            self.assertEqual((self.home / "out").read_text().split(), ["AAA", "3"])

    def test_two_jobs_start_at_once(self):
        held = with_last_rank_held(self.rank_variable)
        runs = [self.start(*self.launcher, *held, *BRIEFLY) for _ in range(2)]
        self.wait_for_invitations(2)
        self.release_last_rank()
        for run in runs:
            run.finish()
        for run in runs:
            self.check_verified(run, (6, 3))

    def test_a_program_joins_communicators_without_a_shared_folder(self):
        run = self.start(*self.launcher, self.teams, RELAY_JOIN_DIR="/nowhere/at/all", **OVER_TCP)
        self.assertEqual(teams_in(self.succeed(run)), TEAMS)

    def test_the_other_mpi_may_start_it_once_it_is_chosen(self):
        outer = [*self.outer_launcher, "-n", 1]
        # If its job ends at once, MPICH's mpiexec may die of SIGPIPE before it prints anything.
        logged = ["sh", "-c", 'exec "$@" 2>>errors', "-", *BRIEFLY]
        run = self.start(*outer, *self.local_launcher, "-n", 2, *logged).finish()
        self.assertIn("Set RELAY_LAUNCHER", (self.home / "errors").read_text(), run.output)
        self.assertNotEqual(run.code, 0)
        run = self.start(*outer, *self.launcher, "env", f"RELAY_LAUNCHER={self.name}", *BRIEFLY)
        self.check_verified(run, (6, 3))

    def test_a_second_program_of_one_launch_is_refused_on_every_host(self):
        twice = ["sh", "-c", '"$@"; "$@" || echo refused', "-"]
        run = self.succeed(self.start(*self.launcher, *twice, *BRIEFLY,
                                      RELAY_STARTUP_TIMEOUT_S="10000"))
        self.assertEqual(run.output.count('"verified":true'), 1, run.output)
        self.assertIn("has had its job", run.output)
        self.assertEqual(run.output.count("refused\n"), 6, run.output)


class OpenMpi(EitherMpi, SiteTest):
    name = "openmpi"
    launcher = MPIRUN
    local_launcher = ["mpirun.openmpi", "--allow-run-as-root", "--oversubscribe"]
    outer_launcher = ["mpiexec.mpich"]
    rank_variable = "OMPI_COMM_WORLD_RANK"
    teams = "mpi-teams-ompi-c"

    def test_a_rank_that_cannot_see_the_launcher_publishes_no_empty_count(self):
        (self.home / "in.fa").write_text(">a\nAAAAA\n")
        run = self.start("sh", "-c", 'cat in.fa | "$@"', "-", *self.local_launcher, "-n", 3, "env",
                         "-i", BIN / "relay-kmer", "count", "-k", 3, "-", "--dump", "out").finish()
        self.assertNotEqual(run.code, 0)
        self.assertIn("standard input is empty", run.output)
        for out in self.home.glob("out"):
            self.assertEqual(out.read_text().split(), ["AAA", "3"])


class Mpich(EitherMpi, SiteTest):
    name = "mpich"
    launcher = MPIEXEC
    local_launcher = ["mpiexec.mpich"]
    outer_launcher = OpenMpi.local_launcher
    rank_variable = "PMI_RANK"
    teams = "mpi-teams-mpich"

    def test_launches_follow_each_other_on_one_port(self):
        for _ in range(3):
            run = self.start(*MPIEXEC, *BRIEFLY, MPIEXEC_PORT_RANGE="23456:23456")
            self.check_verified(run, (6, 3))

    def test_the_invitation_of_a_killed_job_does_not_mislead_the_next_on_that_port(self):
        port = {"MPIEXEC_PORT_RANGE": "23457:23457"}
        note_pid = ["sh", "-c", 'echo $$ >pid-$PMI_RANK; exec "$@"', "-"]
        killed = self.start(*MPIEXEC, *note_pid, *with_last_rank_held("PMI_RANK"), *BRIEFLY, **port,
                            RELAY_STARTUP_TIMEOUT_S="10")
        self.wait_for_invitations(1)
        os.kill(int((self.home / "pid-0").read_text()), signal.SIGKILL)
        killed.finish()
        # mpiexec can end before all that it has started, and the next can't bind until then.
        wait_until(lambda: can_listen_on(23457), "the port to be free")
        self.wait_for_invitations(1)
        # The next job has an invitation of the same name, so none is left after it.
        rank_zero_is_late = ["sh", "-c", '[ $PMI_RANK != 0 ] || sleep 1; exec "$@"', "-"]
        self.check_verified(self.start(*MPIEXEC, *rank_zero_is_late, *BRIEFLY, **port), (6, 3))

    def test_a_program_starts_with_a_pmi_port_and_leaves_it_fit_for_mpi(self):
        launcher = [MPIEXEC[0], "-pmi-port", *MPIEXEC[1:]]
        run = self.start(*launcher, "sh", "-c", f'"$@" && {self.teams}', "-", *BRIEFLY)
        self.check_verified(run, (6, 3))
        self.assertEqual(teams_in(run), TEAMS)

    def test_but_not_while_its_process_has_a_connection_to_that_port(self):
        script = 'exec "$@" 2>>errors 9<>/dev/tcp/${PMI_PORT/://}'
        run = self.start(*self.local_launcher, "-pmi-port", "-n", 2, "bash", "-c", script, "-",
                         *BRIEFLY).finish()
        self.assertIn("-pmi-port", (self.home / "errors").read_text(), run.output)
        self.assertNotEqual(run.code, 0)

    def test_nor_does_a_child_take_that_connection_from_its_parent(self):
        script = ('exec 9<>/dev/tcp/${PMI_PORT/://}; "$1" --help 9>&- || exit 1; '
                  '! "$@" 9>&- 2>>errors')
        self.succeed(self.start(*self.local_launcher, "-pmi-port", "-n", 2, "bash", "-c",
                                script + "; exit", "-", *BRIEFLY))
        self.assertIn("-pmi-port", (self.home / "errors").read_text())

    def test_relay_run_may_be_the_only_rank_with_a_pmi_port(self):
        def start(ranks):
            return self.start(*self.local_launcher, "-pmi-port", "-n", ranks,
                              "relay", "run", "-n", 4, *BRIEFLY)
        self.check_verified(start(1), (4, 1))
        self.assertNotEqual(start(2).finish().code, 0)

    def test_a_c_program_joins_a_communicator(self):
        if not (BIN / "mpi-join-c").exists():
            skip_case(self, "the C interface is not built")
        run = self.start(*MPIEXEC, "mpi-join-c", LD_LIBRARY_PATH=str(BIN))
        self.assertEqual(sorted(self.succeed(run).output.splitlines()),
                         [f"MPI's rank {rank} is Relay's {rank} of 6" for rank in range(6)])


main()
