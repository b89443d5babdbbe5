"""Jobs under a real Slurm, started by a user without privileges."""

import os
import re
import shlex
import shutil
import signal
import subprocess
from pathlib import Path

from losses import ENDLESS, LossTest
from mpi import OVER_TCP, TEAMS, teams_in
from site_harness import (BENCH, BIN, BRIEFLY, SiteTest, main, on_host, wait_until,
                          with_last_rank_held)
from slurm import SRUN, AsSlurmUser, start_slurm

HELD = with_last_rank_held("SLURM_PROCID")
BRIEFLY_IN_SHELL = shlex.join(map(str, BRIEFLY))


def bytes_sent_by_node2(interface):
    return int(Path("/proc/net/dev").read_text().partition(f"node2-{interface}:")[2].split()[0])


class Starting(AsSlurmUser, SiteTest):
    def test_a_program_starts_unchanged_however_the_ranks_are_laid_out(self):
        for layout in ("block", "cyclic"):
            run = self.start("srun", "-N3", "-n7", f"--distribution={layout}", *BRIEFLY)
            self.check_verified(run, (7, 3))

    def test_without_slurms_variables_a_process_is_a_job_of_one_only_if_it_asks(self):
        cleared = ["env", "-i", f"PATH={BIN}"]
        run = self.start(*SRUN, *cleared, *BRIEFLY).finish()
        self.assertIn("sees no launcher", run.output)
        self.assertNotEqual(run.code, 0)
        asking = shlex.join([*cleared, "RELAY_LAUNCHER=none", *map(str, BRIEFLY)])
        self.succeed(self.start("sbatch", "--wait", "--wrap", f"exec {asking}"))

    def test_statistics_come_whole_through_labelled_output(self):
        run = self.start(*SRUN, "--label", BENCH, "--items", 100_000, "--epochs", 200,
                         RELAY_STATS="/dev/stdout")
        (self.home / "log").write_text(self.succeed(run).output)
        [stats] = self.succeed(self.start("relay", "report", "--json", "log")).results()
        self.assertEqual([row["reported"] for row in stats["processes"]], [True] * 6)

    def test_slurms_own_mpi_plugins_make_no_difference(self):
        for plugin in ("pmi2", "pmix"):
            self.check_verified(self.start(*SRUN, f"--mpi={plugin}", *BRIEFLY), (6, 3))

    def test_reads_that_come_late_to_another_rank_are_not_dropped(self):
        self.check_late_reads_are_refused(["srun", "-N1", "-n2"], "SLURM_PROCID")
        late = "(sleep 3; cat 1.fa) | srun -N1 -n2 --input=1 relay-kmer count -k 3 - 0.fa"
        run = self.start("sh", "-c", late).finish()
        self.assertIn("that of rank 1 would go uncounted", run.output)
        self.assertNotEqual(run.code, 0)
        advised = "cat 1.fa | srun -N1 -n2 --input=0 relay-kmer count -k 3 - --dump out"
        self.succeed(self.start("sh", "-c", advised))
        self.assertEqual((self.home / "out").read_text().split(), ["CCC", "3"])

    def test_the_agent_can_be_a_file(self):
        self.check_verified(self.start(*SRUN, *BRIEFLY, RELAY_AGENT=str(BIN / "relay")), (6, 3))
        run = self.start(*SRUN, BENCH, RELAY_AGENT="/nowhere/relay").finish()
        self.assertRegex(run.output, "lack of an agent on node1: could not run /nowhere/relay")
        self.assertNotEqual(run.code, 0)

    def test_two_steps_of_one_job_start_at_once(self):
        step = f"srun --overlap {shlex.join(HELD)} {BRIEFLY_IN_SHELL}"
        run = self.start("salloc", *SRUN[1:], "sh", "-c", f"{step} & {step}; wait")
        self.wait_for_invitations(2)
        self.release_last_rank()
        self.check_verified(run, (6, 3), (6, 3))

    def test_programs_follow_each_other_in_one_step_only_with_names(self):
        loop = f"for round in 1 2 3; do RELAY_JOB_NAME=$round {BRIEFLY_IN_SHELL}; done"
        self.check_verified(self.start(*SRUN, "sh", "-ec", loop), *[(6, 3)] * 3)
        run = self.start(*SRUN, "sh", "-c", f"{BRIEFLY_IN_SHELL}; {BRIEFLY_IN_SHELL}").finish()
        self.assertEqual(run.output.count('"verified":true'), 1, run.output)
        self.assertIn("has had its job", run.output)
        self.assertNotEqual(run.code, 0)

    def test_a_batch_script_without_srun_is_refused(self):
        run = self.start("sbatch", "--wait", "-n6", "--output=out", "--wrap", BRIEFLY_IN_SHELL)
        self.assertNotEqual(run.finish().code, 0)
        self.assertIn("sees no launcher", (self.home / "out").read_text())

    def test_what_is_typed_at_the_prompt_of_a_step_does_not_wait_for_its_other_tasks(self):
        # An input that never ends. At its end `script` would type an end-of-file, which becomes a
        # NUL if srun has yet to make the terminal raw, and which the task's terminal echoes as ^@.
        self.succeed(self.start("mkfifo", "keyboard"))

        def at_a_terminal(*task):
            """srun needs one for --pty."""
            command = shlex.join(map(str, ["srun", "-N3", "-n3", "--wait=0", "--pty", *task]))
            return self.start("sh", "-c", 'exec "$@" <>keyboard', "-",
                              "script", "--quiet", "--return", "--command", command, "/dev/null")

        def typed(line):
            return at_a_terminal("bash", "--norc", "-ic", f"test -t 0 || exit 0; {line}; exit")

        # srun drops what is still on its way from the terminal of a task that has failed.
        self.assertNotEqual(typed(f"{BRIEFLY_IN_SHELL} 2>errors").finish().code, 0)
        self.assertIn("sees no launcher", (self.home / "errors").read_text())
        self.check_verified(typed(f"RELAY_LAUNCHER=none {BRIEFLY_IN_SHELL}"), (1, 1))
        self.check_verified(typed(f"relay run -n 2 {BRIEFLY_IN_SHELL}"), (2, 1))
        self.check_verified(typed(f"srun --overlap {BRIEFLY_IN_SHELL}"), (3, 3))
        self.check_verified(at_a_terminal(*BRIEFLY), (3, 3))

    def test_relay_run_keeps_its_own_job_inside_a_step_if_it_is_told_to(self):
        launchers = ["srun", "-N2", "-n2", "--kill-on-bad-exit=0", "--wait=0", "relay", "run", "-n", 3]
        run = self.start(*launchers, *BRIEFLY).finish()
        self.assertIn("a job of its own", run.output)
        self.assertEqual((run.code, run.results()), (1, []))
        self.check_verified(self.start(*launchers, "--nodes", 1, *BRIEFLY), (3, 1), (3, 1))

    def test_one_relay_run_to_a_node_makes_one_job(self):
        (self.home / "job.secret").touch(0o600)
        (self.home / "job.secret").write_text(os.urandom(24).hex())
        shutil.chown(self.home / "job.secret", self.user)
        script = f"""first=$(scontrol show hostnames | head -n 1)
            srun --ntasks-per-node=1 --no-kill --kill-on-bad-exit=0 --wait=0 \\
              sh -c 'exec relay run --nodes $SLURM_NNODES --node-rank $SLURM_NODEID "$@"' - \\
              -n 2 --restart --rendezvous $first:7000 --secret-file job.secret {BRIEFLY_IN_SHELL}"""
        self.check_verified(self.start("salloc", "-N3", "--exclusive", "sh", "-c", script), (6, 3))

    def test_either_mpi_launcher_works_inside_an_allocation(self):
        for launcher in ("mpirun.openmpi", "mpiexec.mpich"):
            self.check_verified(self.start("salloc", *SRUN[1:], launcher, *BRIEFLY), (6, 3))

    def assert_needs_a_choice(self, *command, **variables):
        run = self.start(*command, **variables).finish()
        self.assertIn("Set RELAY_LAUNCHER", run.output)
        self.assertNotIn('"verified"', run.output)
        self.assertNotEqual(run.code, 0)

    def test_an_srun_under_either_mpi_makes_one_job_once_it_is_chosen(self):
        for launcher, plugin in (("mpirun.openmpi", "none"), ("mpiexec.mpich", "pmi2")):
            step = f"srun --overlap -N3 -n6 --mpi={plugin} {BRIEFLY_IN_SHELL}"
            command = ["salloc", *SRUN[1:], launcher, "-n", 1, "sh", "-c", step]
            self.check_verified(self.start(*command, RELAY_LAUNCHER="slurm"), (6, 3))
        self.assert_needs_a_choice("salloc", *SRUN[1:], "mpirun.openmpi", "-n", 1,
                                   "srun", "--overlap", "-N3", "-n6", *BRIEFLY)

    def test_either_mpi_launcher_works_from_a_shell_that_srun_started(self):
        for launcher in ("mpirun.openmpi --oversubscribe", "mpiexec.mpich -launcher fork"):
            script = f"{launcher} -n 2 {BRIEFLY_IN_SHELL}; exit"
            self.check_verified(self.start("srun", "-N1", "-n1", "sh", "-c", script), (2, 1))

    def test_a_batch_script_that_a_rank_submitted_has_no_launcher(self):
        inherited = {"OMPI_COMM_WORLD_SIZE": "1", "OMPI_COMM_WORLD_RANK": "0",
                     "SLURM_STEP_NUM_TASKS": "3", "RELAY_STARTUP_TIMEOUT_S": "5"}
        command = ["sbatch", "--wait", "-n1", "--output=out", "--wrap", BRIEFLY_IN_SHELL]
        self.assertNotEqual(self.start(*command, **inherited).finish().code, 0)
        self.assertIn("sees no launcher", (self.home / "out").read_text())
        self.succeed(self.start(*command, **inherited, RELAY_LAUNCHER="none"))
        self.assertIn('"processes":1,', (self.home / "out").read_text())

    def test_either_mpi_counts_in_a_job_that_a_rank_of_it_asked_for(self):
        inherited = {"mpirun.openmpi": {"OMPI_COMM_WORLD_SIZE": "6", "OMPI_COMM_WORLD_RANK": "0"},
                     "mpiexec.mpich": {"MPI_LOCALNRANKS": "2"}}
        for launcher, variables in inherited.items():
            run = self.start("salloc", *SRUN[1:], launcher, *BRIEFLY, **variables)
            self.check_verified(run, (6, 3))

    def test_an_mpi_program_joins_communicators_under_srun(self):
        run = self.start(*SRUN, "--mpi=pmix", "mpi-teams-ompi-c", **OVER_TCP)
        self.assertEqual(teams_in(self.succeed(run)), TEAMS)


class TheInvitation(AsSlurmUser, SiteTest):
    def test_is_closed_to_other_users_even_in_an_open_folder(self):
        self.home.chmod(0o777)
        (self.home / ".relay").mkdir()
        (self.home / ".relay").chmod(0o777)
        run = self.start(*SRUN, *HELD, *BRIEFLY)
        [invitation] = self.wait_for_invitations(1)
        spy = subprocess.run(["cat", invitation], user="daemon", capture_output=True, text=True)
        self.assertIn("Permission denied", spy.stderr)
        self.release_last_rank()
        self.check_verified(run, (6, 3))

    def test_brings_one_connection_from_each_node(self):
        run = self.start("srun", "-N3", "--ntasks-per-node=8", *HELD, *BRIEFLY)
        port = self.wait_for_invitations(1)[0].read_text().split()[2]

        def callers():
            sockets = [*on_host("node1"), "ss", "-Htn", "state", "established", f"sport = {port}"]
            lines = subprocess.check_output(sockets, text=True).splitlines()
            return sorted(re.search(r"(\S+):\d+\s*$", line)[1] for line in lines)

        def processes_with_a_local_connection():
            listings = [subprocess.check_output([*on_host(host), "ss", "-Hxp"], text=True)
                        for host in ("node1", "node2", "node3")]
            return len(set(re.findall(r'"relay-bench",pid=(\d+)', "".join(listings))))

        wait_until(lambda: processes_with_a_local_connection() == 23, "all but one have arrived")
        remote = ["10.1.0.2", "10.1.0.3"]
        wait_until(lambda: set(remote) <= set(callers()), "the other nodes have called")
        # The first node need not call itself.
        self.assertIn(callers(), (remote, [*remote, "127.0.0.1"]))
        self.release_last_rank()
        self.check_verified(run, (24, 3))

    def test_of_a_killed_job_does_not_mislead_the_next_of_that_name(self):
        def attempt(number):
            """A job that is queued again keeps its ids, and so its invitation's name."""
            return [*SRUN, "env", "SLURM_JOB_ID=1", "SLURM_STEP_ID=0",
                    f"SLURM_RESTART_COUNT={number}", "RELAY_JOB_NAME=same"]

        note_pid = ["sh", "-c", 'echo $$ >pid-$SLURM_PROCID; exec "$@"', "-"]
        killed = self.start(*attempt(0), *note_pid, *HELD, *BRIEFLY)
        self.wait_for_invitations(1)
        # Rank 0 first: if it saw another rank die, it would take the file away.
        os.kill(int((self.home / "pid-0").read_text()), signal.SIGKILL)
        killed.finish()
        self.wait_for_invitations(1)
        rank_zero_is_late = ["sh", "-c", '[ $SLURM_PROCID != 0 ] || sleep 1; exec "$@"', "-"]
        self.check_verified(self.start(*attempt(1), *rank_zero_is_late, *BRIEFLY), (6, 3))

    def test_a_rank_that_never_joins_is_named(self):
        skip = ["sh", "-c", '[ $SLURM_PROCID = 4 ] || exec "$@"', "-"]
        run = self.start(*SRUN, "--wait=0", *skip, *BRIEFLY, RELAY_STARTUP_TIMEOUT_S="4").finish()
        self.assertIn("for lack of rank 4:", run.output)
        self.assertNotEqual(run.code, 0)

    def test_a_folder_that_is_not_shared_is_an_error_that_says_what_to_do(self):
        apart = ["sh", "-c", 'RELAY_JOIN_DIR=$SLURMD_NODENAME exec "$@"', "-"]
        run = self.start("srun", "-N2", "-n2", "--wait=0", "--kill-on-bad-exit=0", *apart, BENCH,
                         "--report-dir", "reports", RELAY_STARTUP_TIMEOUT_S="2").finish()
        self.assertIn("Set RELAY_JOIN_DIR", (self.home / "reports/1.json").read_text())
        self.assertNotEqual(run.code, 0)


class TheNetwork(AsSlurmUser, SiteTest):
    def busy_networks(self, **variables):
        before = {name: bytes_sent_by_node2(name) for name in ("eth0", "ib0")}
        self.check_verified(self.start(*SRUN, *BRIEFLY, **variables), (6, 3))
        return [name for name in before if bytes_sent_by_node2(name) - before[name] > 500_000]

    def test_is_that_of_the_host_names_by_default(self):
        self.assertEqual(self.busy_networks(), ["eth0"])

    def test_is_chosen_by_name(self):
        self.assertEqual(self.busy_networks(RELAY_INTERFACE="ib0"), ["ib0"])

    def test_is_chosen_by_subnet(self):
        self.assertEqual(self.busy_networks(RELAY_INTERFACE="10.2.0.0/16"), ["ib0"])

    def test_that_does_not_exist_is_an_error_that_lists_those_that_do(self):
        run = self.start(*SRUN, BENCH, RELAY_INTERFACE="ib7").finish()
        self.assertIn("ib0 (10.2.0.1)", run.output)
        self.assertNotEqual(run.code, 0)


class Status(AsSlurmUser, LossTest):
    rank_variable = "SLURM_PROCID"

    def test_an_overlapping_step_sees_the_whole_job(self):
        self.start(*SRUN, *ENDLESS)
        pids = self.wait_for_traffic()
        squeue = self.start("squeue", "--noheader", "--states=running", "--format=%i")
        job = self.succeed(squeue).output.strip()
        # Unlike real hosts, these see each other's processes, so name one that is on this host.
        run = self.start("srun", "--jobid", job, "--overlap", "-N1", "-n1", "--nodelist=node2",
                         "relay", "status", "--json", "--wait", 60, "--pid", pids[2])
        [status] = self.succeed(run).results()
        self.assertEqual((status["answered"], status["nodes"]), (6, 3), run.output)


main(start_slurm)
