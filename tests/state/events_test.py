"""P11 at default settings, with faults that strike on events. events/main.cpp lists those."""

import unittest

from programs import launcher, new_job, program, run, skip_case, temporary_folder


class EventTest(unittest.TestCase):
    def run_job(self, processes, nodes, phases, *events, flags=(), **variables):
        command = [*launcher(processes, nodes), *flags, program("state-events"), phases, *events]
        return run(command, variables)

    def assert_ends(self, result, size, restored, leavers=0):
        """The table is right, and the job has restored just those numbers of phases."""
        lines = result.stdout.splitlines()
        self.assertEqual({line for line in lines if line.startswith("restored")},
                         {f"restored {phases}" for phases in restored}, result)
        self.assertCountEqual([line for line in lines if not line.startswith("restored")],
                              [f"ended with {size} processes"] + ["left"] * leavers, result)
        self.assertEqual(result.returncode, 0, result)


class TwoLosses(EventTest):
    def test_two_nodes_at_once(self):
        result = self.run_job(10, 5, 3, "kill making 1 2 3 4 5")
        self.assert_ends(result, 6, restored=[0, 1])

    def test_a_process_on_each_of_two_nodes(self):
        self.assert_ends(self.run_job(8, 4, 3, "kill making 1 1 3"), 6, restored=[0, 1])

    def test_even_if_those_are_the_only_nodes(self):
        for victims in ["0 2", "0 3"]:
            self.assert_ends(self.run_job(4, 2, 3, f"kill making 1 {victims}"), 2, restored=[0, 1])

    def test_the_second_node_inside_the_restore(self):
        for step in ["dealing", "copying"]:
            with self.subTest(step):
                result = self.run_job(10, 5, 3, "kill making 2 0 1", f"kill {step} 2 2 3")
                self.assert_ends(result, 6, restored=[0, 2])

    def test_two_nodes_and_damaged_files_after_a_restart(self):
        directory = temporary_folder(self) / "saved"
        self.assert_ends(self.run_job(5, 5, 1, DIRECTORY=str(directory)), 5, restored=[0])
        result = self.run_job(5, 5, 2, "damage making 1 3", "kill making 1 3 4",
                              DIRECTORY=str(directory), RELAY_RESUME="1")
        self.assert_ends(result, 3, restored=[1])

    def test_three_nodes_of_one_group_are_beyond_the_copies(self):
        result = self.run_job(7, 7, 3, "kill making 1 1 3 5")
        self.assertEqual(result.stdout.count("the committed state is gone"), 4, result)
        self.assertNotEqual(result.returncode, 0)


class DamagedFile(EventTest):
    """More are lost than there are copies, before the directory has the job's own commit."""

    def restart(self, processes, *events, **variables):
        variables["DIRECTORY"] = str(temporary_folder(self) / "saved")
        self.assert_ends(self.run_job(processes, processes, 1, **variables), processes, [0])
        return self.run_job(processes, processes, 2, *events, RELAY_RESUME="1", **variables)

    def test_a_survivor_has_what_it_read_after_a_restart(self):
        result = self.restart(3, "damage restored 0 2", "kill restored 0 2",
                              DAMAGED="rank-0", NO_COPIES="1")
        self.assert_ends(result, 2, restored=[1])

    def test_also_with_copies_when_a_whole_group_is_lost(self):
        result = self.restart(7, "damage restored 0 1", "kill making 1 1 3 5", DAMAGED="rank-0")
        self.assert_ends(result, 4, restored=[1])

    def test_and_what_it_dealt_out_if_there_was_no_room_to_write_it_again(self):
        events = ["kill committed 1 3", "fill copying 1 1", "damage restored 1 2",
                  "kill restored 1 2"]
        result = self.run_job(4, 4, 2, *events, DIRECTORY=str(temporary_folder(self) / "saved"),
                              DAMAGED="rank-0", NO_COPIES="1")
        self.assert_ends(result, 2, restored=[0, 1])

    def test_but_a_file_that_only_the_lost_had_read_stops_the_job(self):
        result = self.restart(3, "damage restored 0 2", "kill restored 0 2",
                              DAMAGED="rank-2", NO_COPIES="1")
        self.assertEqual(result.stdout.count("rank-2 is damaged"), 2, result)
        self.assertNotEqual(result.returncode, 0)


class Leaving(EventTest):
    def test_all_nodes_but_one_leave_at_once(self):
        result = self.run_job(12, 6, 4, "leave committed 2 0 1 2 3 4 5 6 7 10 11")
        self.assert_ends(result, 2, restored=[0, 2], leavers=10)

    def test_one_leaves_after_each_commit(self):
        events = [f"leave committed {phase} {phase - 1}" for phase in range(1, 5)]
        result = self.run_job(5, 5, 5, *events, MAX_REGROUPS="1")
        self.assert_ends(result, 1, restored=range(5), leavers=4)

    def test_they_leave_instead_of_regrouping_with_half_a_phase_applied(self):
        result = self.run_job(7, 7, 3, "kill making 1 6", "leave failed 1 0 1 2 3 4")
        self.assert_ends(result, 1, restored=[0, 1], leavers=5)

    def test_two_nodes_are_lost_in_the_restore_that_follows(self):
        result = self.run_job(9, 9, 3, "leave committed 1 0 3 6 1", "kill dealing 1 4 7")
        self.assert_ends(result, 3, restored=[0, 1], leavers=4)

    def test_a_replacement_is_admitted_to_the_hand_over(self):
        result = self.run_job(5, 5, 3, "kill making 1 4", "leave failed 1 0 1 2",
                              flags=["--restart"])
        self.assert_ends(result, 2, restored=[0, 1], leavers=3)

    def test_if_nobody_stays_each_says_so_and_fails(self):
        for processes in [1, 4]:
            result = self.run_job(processes, processes, 3, "leave committed 1 0 1 2 3")
            self.assertEqual(result.stdout.count("no process stays in the job"), processes, result)
            self.assertNotEqual(result.returncode, 0)

    def test_all_may_leave_if_a_directory_has_the_commit(self):
        directory = str(temporary_folder(self) / "saved")
        result = self.run_job(3, 3, 3, "leave committed 1 0 1 2", DIRECTORY=directory)
        self.assertEqual((result.returncode, result.stdout.count("left\n")), (0, 3), result)
        result = self.run_job(2, 2, 3, DIRECTORY=directory, RELAY_RESUME="1")
        self.assert_ends(result, 2, restored=[1])

    def test_all_may_leave_once_the_last_phase_is_run(self):
        self.assert_ends(self.run_job(4, 2, 2, LEAVE_AT_END="4"), 4, restored=[0], leavers=4)

    def test_no_spare_is_admitted_when_some_leave_and_the_rest_have_finished(self):
        result = self.run_job(4, 2, 2, flags=["--spares", 1], LEAVE_AT_END="3")
        self.assert_ends(result, 4, restored=[0], leavers=3)

    def test_the_failure_after_a_hand_over_says_what_to_do(self):
        result = self.run_job(3, 3, 2, "leave committed 1 0")
        self.assert_ends(result, 2, restored=[0, 1], leavers=1)
        self.assertIn("needs one more regroup", result.stderr)


class LeaversExitCode(EventTest):
    """A failure is made up for if the job goes on, and not by the regroup inside leave()."""

    SCRIPT = """ip link set lo up; relay=$1; shift
        for host in 0 1 2; do
          ("$relay" run -n 1 --nodes 3 --node-rank $host --rendezvous 127.0.0.1:7000 "$@" >&2
           echo $host $?) &
        done
        wait"""

    def assert_codes(self, codes, *events, **variables):
        if run(["unshare", "-rn", "ip", "link", "set", "lo", "up"]).returncode != 0:
            skip_case(self, "it can't make namespaces of its own")
        result = run(["unshare", "-rn", "sh", "-c", self.SCRIPT, "sh", program("relay"),
                      program("state-events"), 2, *events],
                     {**new_job(), "RELAY_SECRET": "a leaver's exit code", **variables})
        self.assertCountEqual(result.stdout.splitlines(),
                              [f"{host} {code}" for host, code in enumerate(codes)], result)

    def test_a_crash_after_the_last_epoch_shows_though_the_rest_leave(self):
        result = self.run_job(3, 1, 2, "kill ended 2 1", LEAVE_AT_END="3")
        self.assertEqual((result.returncode, result.stdout.count("left\n")), (137, 2), result)

    def test_so_does_one_after_which_all_give_up(self):
        result = self.run_job(3, 1, 2, "kill making 0 1", "leave failed 0 0 2")
        self.assertEqual((result.returncode, result.stdout.count("left\n")), (137, 2), result)

    def test_then_every_host_fails(self):
        for directory in ["", str(temporary_folder(self) / "saved")]:
            self.assert_codes([1, 137, 1], "kill making 0 1", "leave failed 0 0 2",
                              DIRECTORY=directory)

    def test_but_not_a_leavers_if_another_goes_on(self):
        for directory in ["", str(temporary_folder(self) / "saved")]:
            self.assert_codes([0, 137, 0], "kill making 1 1", "leave failed 1 2",
                              DIRECTORY=directory)


class CopiesOfChanges(EventTest):
    """Four hosts of two processes, with a table of which each phase changes 6%."""

    ENTRIES = 400_003
    # The hosts differ in name. The last line has the bytes that have passed between them.
    SCRIPT = """ip link set lo up; relay=$1; shift
        for host in 0 1 2 3; do
          unshare --uts sh -c 'hostname $0 && exec "$@"' host$host "$relay" run -n 2 --nodes 4 \\
            --node-rank $host --rendezvous 127.0.0.1:7000 --restart "$@" &
          launchers="$launchers $!"
        done
        for each in $launchers; do wait $each || code=1; done
        awk '/lo:/ { print $2 }' /proc/net/dev >&2; exit $code"""

    def run_hosts(self, phases, *events):
        return self.run_on_hosts([program("state-events"), phases, *events],
                                 ENTRIES=str(self.ENTRIES))

    def run_on_hosts(self, command, **more_variables):
        if run(["unshare", "-rnu", "ip", "link", "set", "lo", "up"]).returncode != 0:
            skip_case(self, "it can't make namespaces of its own")
        variables = {**new_job(), "RELAY_SECRET": "copies of changes", "RELAY_PACKING": "off",
                     **more_variables}
        return run(["unshare", "-rn", "sh", "-c", self.SCRIPT, "sh", program("relay"),
                    *command], variables)

    def assert_whole_copies_at_most(self, result, count):
        sent_bytes = int(result.stderr.splitlines()[-1])
        self.assertLess(sent_bytes, count * 2 * 8 * self.ENTRIES)

    def test_commits_send_little(self):
        result = self.run_hosts(20)
        self.assert_ends(result, 8, restored=[0])
        self.assert_whole_copies_at_most(result, 7)

    def test_such_copies_stand_in_for_two_hosts(self):
        self.assert_ends(self.run_hosts(4, "kill committed 3 0 1 4 5"), 8, restored=[0, 3])

    def test_so_do_those_that_a_restore_makes_of_half_a_phase(self):
        events = ["kill making 1 2", "kill committed 2 0 1 4 5", "kill making 3 3",
                  "kill copying 3 6 7"]
        self.assert_ends(self.run_hosts(5, *events), 8, restored=[0, 1, 2, 3])


class ParityOfChanges(CopiesOfChanges):
    """The same with parts that are large."""

    ENTRIES = 4_300_003

    def test_changes_all_over_the_table_add_up(self):
        for kind, updates in [("array", 5000), ("map", 15_000)]:
            result = self.run_on_hosts(
                [program("state-large"), kind, 4, "kill committed 8 3 0 1 4 5"],
                KEYS="3000017", SLICE_UPDATES=str(updates), LARGE_PART_BYTES="0")
            self.assertEqual(result.stdout.count('"wrong": 0,'), 8, result)
            self.assertEqual(result.returncode, 0, result)


class NoRoom(EventTest):
    def test_a_leaver_whose_state_has_no_room_elsewhere_says_so_and_fails(self):
        result = self.run_job(6, 6, 2, "starve committed 1 5", "leave committed 1 0 1 2 3 4",
                              ENTRIES=str(16 << 20), NOISE="1")
        self.assertEqual(result.stdout.count("without handing over"), 5, result)
        self.assertEqual(result.stdout.count("too little memory"), 5, result)
        self.assertRegex(result.stderr, r"rank 5 .* declines its share.*: too little memory")
        self.assertIn("threw: std::bad_alloc", result.stdout)
        self.assertNotEqual(result.returncode, 0)

    def test_an_heir_without_room_declines_and_the_others_take_over(self):
        result = self.run_job(6, 6, 2, "starve committed 1 5", "leave committed 1 0 1 2 3",
                              ENTRIES=str(16 << 20), NOISE="1")
        self.assertIn("declines its share", result.stderr)
        self.assertEqual(result.stdout.splitlines().count("left"), 4, result)
        self.assertRegex(result.stdout, "restored 1\n(.|\n)*ended with", result)
        self.assertNotIn("wrong", result.stdout)

    def test_a_phase_that_fails_while_the_survivors_have_no_room_is_done_again(self):
        result = self.run_job(4, 4, 2, "kill making 0 3", "starve restored 0 0 1 2",
                              "relieve failed 0 0 1 2", ENTRIES=str(32 << 20))
        self.assert_ends(result, 3, restored=[0])

    def test_a_process_without_descriptors_for_its_conveyors_is_only_lost(self):
        result = self.run_job(5, 5, 2, "kill committed 1 4", "exhaust attempt 1 2")
        self.assertIn("ran out of descriptors", result.stderr)
        self.assertRegex(result.stdout, "restored 1\n(.|\n)*ended with 3", result)
        self.assertNotIn("wrong", result.stdout)

    def test_so_is_one_that_has_none_for_its_file(self):
        result = self.run_job(4, 4, 2, "exhaust committed 1 2", DIRECTORY=temporary_folder(self))
        self.assertIn("ran out of descriptors", result.stderr)
        self.assertRegex(result.stdout, "restored 2\n(.|\n)*ended with 3", result)
        self.assertNotIn("wrong", result.stdout)


class CountOfRegroups(EventTest):
    def test_a_commit_resets_it(self):
        events = [f"kill committed {phase} {phase}" for phase in range(1, 6)]
        self.assert_ends(self.run_job(6, 1, 6, *events, MAX_REGROUPS="1"), 1, restored=range(6))

    def test_so_does_a_commit_of_finished_slices(self):
        events = [f"kill slice {12 * victim} {victim}" for victim in range(1, 4)]
        result = self.run_job(6, 1, 1, *events, MAX_REGROUPS="1", RELAY_COMMIT_INTERVAL_S="0")
        self.assert_ends(result, 3, restored=[0])

    def test_slices_that_were_made_and_not_kept_do_not(self):
        result = self.run_job(6, 1, 1, "kill slice 12 1", "kill restored 1 2", MAX_REGROUPS="1",
                              RELAY_COMMIT_INTERVAL_S="3600")
        self.assertIn("without progress", result.stdout)
        self.assertNotIn("ended with", result.stdout)

    def test_a_newcomer_that_has_seen_no_progress_goes_on_with_the_rest(self):
        events = [f"kill committed {phase} {phase}" for phase in range(1, 4)]
        result = self.run_job(5, 1, 4, *events, "kill dealing 3 4", flags=["--restart"],
                              MAX_REGROUPS="2")
        self.assert_ends(result, 5, restored=range(4))

    def test_a_commit_resets_the_count_of_restarts_too(self):
        events = [f"doom committed {phase} 2" for phase in range(1, 4)]
        result = self.run_job(4, 2, 4, *events, flags=["--restart", "--max-restarts", 1],
                              ENTRIES="100003")
        self.assert_ends(result, 4, restored=range(4))

    def test_a_slice_that_always_kills_ends_the_job(self):
        result = self.run_job(4, 1, 2, "doom making 1 3", flags=["--restart"], MAX_REGROUPS="2")
        self.assertEqual(result.stdout.count("max_regroups is 2"), 3, result)

    def test_so_does_a_phase_that_always_sends_the_job_back_to_the_start(self):
        result = self.run_job(4, 1, 3, "doom committed 2 3", flags=["--restart"], AFRESH="1",
                              MAX_REGROUPS="2")
        self.assertEqual(result.stdout.count("max_regroups is 2"), 3, result)


if __name__ == "__main__":
    unittest.main()
