#!/usr/bin/env python3
"""Made-up records of races that a rehearsal seldom meets: right ones, and ones to be found."""

import re
import sys
import unittest

sys.dont_write_bytecode = True

import check
from history import History

HOSTS, PER_HOST, TIMEOUT_S = 5, 2, 3
EVERYONE = range(HOSTS * PER_HOST)


def listed(ranks):
    return ",".join(map(str, ranks)) or "-"


def cut(hosts, start, end, one_way=False):
    return {"kind": "partition", "sides": [hosts, sorted(set(range(HOSTS)) - set(hosts))],
            "start": start, "end": end, "uncertainty_s": 0.05, "one_way": one_way}


class Story(unittest.TestCase):
    """A job of five hosts of two, which has finished an epoch at 2 s."""

    def setUp(self):
        self.records = {host: [f"0 0 soak {HOSTS} {PER_HOST} {TIMEOUT_S} 999", "0 0 launched"]
                        for host in range(HOSTS)}
        for rank in EVERYONE:
            self.note(0.5, [rank], f"started {rank}")
            self.note(1, [rank], f"member 0 {rank} {listed(EVERYONE)} - {listed(EVERYONE)}")
        self.note(2, EVERYONE, "epoch 1 0 done 0 0 - 0 0 0")

    def note(self, time, ranks, words):
        for rank in ranks:
            self.records[rank // PER_HOST].append(f"{time} {100 + rank} {words}")

    def refuse(self, time, ranks, reason, lost):
        self.note(time, ranks, f"failed {reason} {listed(lost)}")
        self.note(time + 0.1, ranks, "refused")

    def go_on_without(self, time, lost):
        kept = [rank for rank in EVERYONE if rank not in lost]
        self.note(time, kept, f"failed lost {listed(lost)}")
        self.regroup(time + 0.05, kept)

    def regroup(self, time, kept):
        for new_rank, rank in enumerate(kept):
            self.note(time, [rank], f"member 1 {new_rank} {listed(kept)} {listed(kept)} -")
        self.note(time + 0.95, kept, "leaving")

    def cast_out(self, time, lost):
        self.refuse(time, lost, "excluded", lost)
        self.go_on_without(time, lost)

    def findings(self, *faults):
        report = check.Report(History(self.records), faults, skew_s=0)
        return "\n".join(f"{promise}: {text}" for promise, text in report.findings)


class HealedCuts(Story):
    def test_a_host_that_is_back_in_time_gets_the_list_of_those_that_it_joins(self):
        self.cast_out(13, [6, 7])
        self.assertEqual(self.findings(cut([3, 4], 10, 12.9)), "")

    def test_it_does_not_while_the_cut_lasts(self):
        self.cast_out(13, [6, 7])
        self.assertRegex(self.findings(cut([3, 4], 10, 20, one_way=True)), r"\[6-7\] were not lost")

    def test_no_list_names_hosts_of_both_sides(self):
        self.cast_out(13, [2, 3, 6, 7])
        self.assertRegex(self.findings(cut([3, 4], 10, 12.9)), r"P4: .* \[2-3\] were not lost")

    def test_a_cut_that_the_job_has_outlived_explains_no_loss(self):
        self.cast_out(50, [8, 9])
        self.assertRegex(self.findings(cut([4], 10, 12.9)), r"P4: .* \[8-9\] were not lost")

    def test_sleepers_may_tell_of_a_cut_when_they_wake(self):
        self.cast_out(50, [8, 9])
        freeze = {"kind": "freeze", "hosts": list(range(HOSTS)), "start": 11, "end": 49.5}
        self.assertEqual(self.findings(cut([4], 10, 12.9), freeze), "")

    def test_a_crash_long_after_a_cut_is_timed_as_a_crash(self):
        for time, expected in ((20.3, "^$"), (22, "^crash time: ")):
            self.setUp()
            self.note(20, [8], "killed")
            self.go_on_without(time, [8])
            self.assertRegex(self.findings(cut([4], 10, 12.9)), expected)


class FailuresOnPurpose(Story):
    """Rank 0's epoch fails at 10 s, and everyone gets a list that names rank 3 at 10.4 s."""

    def findings_with_a_kill_at(self, time, on_purpose=True):
        self.note(9.9, EVERYONE, "provoking misuse")
        if on_purpose:
            self.note(9.95, [0], "giving-up")
        self.note(10, [0], "epoch 2 0 failed 0 0 - 0 0 0")
        self.note(time, [3], "killed")
        self.go_on_without(10.4, [3])
        return self.findings()

    def test_the_list_may_name_one_that_died_before_it_came(self):
        self.assertEqual(self.findings_with_a_kill_at(10.1), "")

    def test_it_may_not_name_one_that_was_still_alive(self):
        self.assertRegex(self.findings_with_a_kill_at(10.6), r"\[3\] were not lost")

    def test_any_other_failed_epoch_dates_the_list(self):
        self.assertRegex(self.findings_with_a_kill_at(10.1, on_purpose=False),
                         r"\[3\] were not lost")


class Refusals(Story):
    def destroy_later(self, host):
        del self.records[host]
        return {"kind": "destroy", "hosts": [host], "start": 500}

    def test_one_that_was_refused_and_left_may_not_be_named_for_it(self):
        self.refuse(13, [8], "lost", range(8))
        self.refuse(13.5, [9], "lost", range(9))
        self.go_on_without(13, [8, 9])
        self.assertRegex(self.findings(cut([4], 10, 20)), r"P4: .* \[8\] were not lost")

    def test_a_host_that_is_destroyed_later_does_not_excuse_the_refusal_of_its_majority(self):
        self.refuse(13, range(6), "excluded", range(6))
        self.refuse(13, range(6, 10), "lost", range(6))
        found = self.findings(cut([3, 4], 10, 20, one_way=True), self.destroy_later(2))
        self.assertRegex(found, r"regroup: .* refused, though only \[6-9\] were lost")

    def test_it_does_if_it_had_lost_power(self):
        self.note(10, [9], "killed")
        self.refuse(10.3, range(4), "lost", [9])
        power_loss = {"kind": "power_loss", "hosts": [2, 3, 4], "start": 10.3}
        self.assertEqual(self.findings(power_loss, self.destroy_later(2)), "")


class Votes(Story):
    def kill_launchers(self, time, hosts):
        for host in hosts:
            self.records[host].append(f"{time} 0 killed")

    def test_the_death_of_processes_costs_no_vote(self):
        self.note(10, range(9), "killed")
        self.refuse(10.3, [9], "lost", range(9))
        self.assertRegex(self.findings(), "regroup: .* was refused")

    def test_a_single_process_may_go_on_with_the_votes_of_empty_hosts(self):
        self.note(10, range(9), "killed")
        self.go_on_without(10.3, range(9))
        self.assertEqual(self.findings(), "")

    def test_a_host_whose_launcher_was_killed_counts_and_has_no_vote(self):
        self.kill_launchers(10, [0, 1, 2])
        self.go_on_without(10.3, range(6))
        self.assertRegex(self.findings(), r"a minority regrouped: hosts \[3-4\] of \[0-4\]")
        self.setUp()
        self.kill_launchers(10, [0, 1, 2])
        self.refuse(10.3, range(6, 10), "lost", range(6))
        self.assertEqual(self.findings(), "")

    def test_exits_behind_a_cut_do_not_make_a_minority_a_majority(self):
        self.note(11, range(6), "killed")
        self.go_on_without(13, range(6))
        self.assertRegex(self.findings(cut([3, 4], 10, 20)), "a minority regrouped")

    def test_a_rival_that_finishes_no_epoch_is_noticed(self):
        self.go_on_without(13, [8, 9])
        self.go_on_without(13, range(8))
        self.assertRegex(self.findings(cut([4], 10, 20)), "has two lineups")


class Interims(Story):
    def enter_with_seats(self, time, present):
        """Rank 9 is killed, and those that are present enter a generation of all the rest."""
        self.note(10, [9], "killed")
        self.note(10.3, range(9), "failed lost 9")
        for rank in present:
            self.note(time, [rank], f"member 1 {rank} {listed(range(9))} {listed(range(9))} -")

    def go_on_as_generation_2(self, time, kept):
        self.note(time, kept, f"failed lost {listed(sorted(set(range(9)) - set(kept)))}")
        for new_rank, rank in enumerate(kept):
            self.note(time + 0.05, [rank], f"member 2 {new_rank} {listed(kept)} {listed(kept)} -")
        self.note(time + 1, kept, "leaving")

    def test_a_minority_may_not_enter_one_even_if_it_ends_there(self):
        self.enter_with_seats(16, range(6, 9))
        self.note(16.3, range(6, 9), f"failed lost {listed(range(6))}")
        self.note(17, range(6, 9), "leaving")
        self.assertRegex(self.findings(cut([3, 4], 11, 30)), "generation 1 .* a minority regrouped")

    def test_those_that_were_lost_after_the_regroup_still_count(self):
        self.enter_with_seats(10.4, range(4, 9))
        for host in range(3):
            self.records[host].append("12 0 killed")
        self.go_on_as_generation_2(12.3, range(6, 9))
        self.assertRegex(self.findings(), "generation 2 .* a minority regrouped")

    def test_those_that_were_lost_before_it_do_not(self):
        self.enter_with_seats(12, range(4, 9))
        for host, time in ((0, 11), (1, 11), (2, 12.1)):
            self.records[host].append(f"{time} 0 killed")
        self.go_on_as_generation_2(12.4, range(6, 9))
        self.assertNotRegex(self.findings(), "a minority regrouped")

    def is_refusal_wrong(self, dead_hosts, refused, *notes_of_host_0):
        """Host 0 has only seats in the interim, and then some hosts die."""
        self.setUp()
        self.enter_with_seats(12, range(2, 9))
        self.note(10.5, [0, 1], "killed")
        self.records[0] += notes_of_host_0
        for host in dead_hosts:
            self.records[host].append("12.1 0 killed")
        self.refuse(12.4, refused, "lost", sorted(set(range(9)) - set(refused)))
        return "was refused" in self.findings()

    def test_a_host_whose_replacement_is_waiting_votes(self):
        self.assertTrue(self.is_refusal_wrong((1, 2), range(6, 9), "10.9 200 started 0"))
        self.assertFalse(self.is_refusal_wrong((1, 2), range(6, 9)))

    def test_it_need_not_if_that_has_only_just_started_or_is_dead(self):
        for notes in ["11.9 200 started 0"], ["10.9 200 started 0", "11 200 killed"]:
            self.assertFalse(self.is_refusal_wrong((1, 2), range(6, 9), *notes))

    def test_a_majority_that_does_not_need_its_vote_may_not_be_refused(self):
        self.assertTrue(self.is_refusal_wrong((3, 4), range(2, 6), "11.9 200 started 0"))

    def test_it_may_count_against_them_if_it_dies(self):
        self.assertFalse(self.is_refusal_wrong((0, 3, 4), range(2, 6), "11.9 200 started 0"))
        self.assertTrue(self.is_refusal_wrong((0, 3, 4), range(2, 6)))

    def test_it_may_vote_while_another_that_has_only_seats_does_not_count(self):
        for is_replaced in (True, False):
            self.setUp()
            self.enter_with_seats(12, range(4, 9))
            self.note(11, [0, 1], "killed")
            if is_replaced:
                self.records[0].append("11.9 200 started 0")
            for host, time in ((1, 11), (2, 12.1), (3, 12.1)):
                self.records[host].append(f"{time} 0 killed")
            self.go_on_as_generation_2(12.4, [8])
            self.assertEqual("a minority regrouped" in self.findings(), not is_replaced)


class Ties(Story):
    """Only host 1 and a replacement of rank 0 are left, and then those two are parted."""

    def wrongs(self, winner, is_relaunched, generations, has_seat=False):
        self.setUp()
        lost = [0, 1, *range(4, 10)]
        self.note(10, lost, "killed")
        self.note(10.3, [2, 3], f"failed lost {listed(lost)}")
        lineups = ["0,2,3,4 2,3,4 0"] if has_seat else ["0,2,3 2,3 0", "0,2,3 0,1,2 -"]
        seat = ",3" * has_seat
        newcomer = self.records[0]
        newcomer += ["10.4 0 launched"] * is_relaunched + ["10.5 200 started 0"]
        for generation, lineup in enumerate(lineups[:generations], 1):
            newcomer.append(f"{10 + generation} 200 member {generation} 0 {lineup}")
            for rank in (2, 3):
                self.note(10 + generation, [rank], f"member {generation} {rank - 1} {lineup}")
        newcomer.append(f"23 200 failed lost 1,2{seat}")
        self.note(23, [2, 3], f"failed lost 0{seat}")
        last = f"member {generations + 1}"
        newcomer.append(f"23.1 200 {last} 0 0 0 -" if winner == 0 else "23.1 200 refused")
        for rank in (2, 3):
            self.note(23.1, [rank], f"{last} {rank - 2} 2,3 1,2 -" if winner == 1 else "refused")
        return re.findall("a minority regrouped|was refused", self.findings(cut([0], 20, 30)))

    def expect_winner(self, winner, **story):
        self.assertEqual(self.wrongs(winner, **story), [])
        self.assertEqual(self.wrongs(1 - winner, **story), ["a minority regrouped", "was refused"])

    def test_a_new_launcher_loses(self):
        self.expect_winner(1, is_relaunched=True, generations=1)

    def test_it_wins_in_its_second_generation(self):
        self.expect_winner(0, is_relaunched=True, generations=2)

    def test_a_replacement_under_the_old_launcher_wins(self):
        self.expect_winner(0, is_relaunched=False, generations=1)

    def test_a_host_that_has_only_seats_and_no_replacement_leaves_no_doubt(self):
        self.expect_winner(1, is_relaunched=True, generations=1, has_seat=True)


class Lists(Story):
    def test_those_that_go_on_together_may_not_differ_even_by_a_later_loss(self):
        self.note(10, [9], "killed")
        self.note(10.25, [0], "killed")
        self.note(10.3, range(1, 5), "failed lost 9")
        self.note(10.3, range(5, 9), "failed lost 0,9")
        self.regroup(10.4, range(1, 9))
        self.assertRegex(self.findings(), "one side got two lists")

    def test_only_a_frozen_host_may_hold_back_an_exit_and_only_its_own(self):
        for host, expected in ((0, "^$"), (1, r"\[0\] were lost too")):
            self.setUp()
            self.note(10, [0], "killed")
            self.note(12, [9], "killed")
            self.note(12.3, range(1, 9), "failed lost 9")
            self.regroup(15, range(1, 9))
            freeze = {"kind": "freeze", "hosts": [host], "start": 10, "end": 14}
            self.assertRegex(self.findings(freeze), expected)

    def test_a_host_that_has_thawed_holds_nothing_back(self):
        self.note(10, [0], "killed")
        self.note(20, [9], "killed")
        self.note(20.3, range(1, 9), "failed lost 9")
        self.regroup(21, range(1, 9))
        freeze = {"kind": "freeze", "hosts": [0], "start": 10, "end": 14}
        self.assertRegex(self.findings(freeze), r"\[0\] were lost too")


class CutDuringRegroup(Story):
    """Rank 9 is killed. As the rest regroup, host 3 is cut off for about the timeout."""

    def findings_if_refused(self, time, refused):
        self.setUp()
        self.note(9, [9], "killed")
        self.note(9.3, range(9), "failed lost 9")
        self.note(time, refused, "refused")
        self.regroup(13, [rank for rank in range(9) if rank not in refused])
        return self.findings(cut([3], 9.5, 12.4))

    def test_the_host_that_was_cut_off_may_be_left_out(self):
        self.assertEqual(self.findings_if_refused(12.5, [6, 7]), "")

    def test_no_other_may_be_even_if_it_is_refused_and_exits_before_the_rest_go_on(self):
        for time in (13.5, 12.5):
            self.assertRegex(self.findings_if_refused(time, [2, 3, 6, 7]),
                             r"regroup: .* healthy ranks \[2-3\] .* left out")


class Endings(Story):
    def test_only_a_loss_explains_a_job_that_does_not_form(self):
        self.note(3, EVERYONE, "leaving")
        self.records[0] += ["5 1 started 0", "65 1 unformed"]
        delays = ({"kind": "packet_loss", "hosts": [0], "start": 10, "end": 15},
                  {"kind": "freeze", "hosts": [0], "start": 20, "end": 25}, cut([0], 30, 31))
        self.assertRegex(self.findings(*delays), "could not join")
        self.assertEqual(self.findings(cut([0], 30, 40)), "")

    def test_a_run_that_is_stopped_in_a_slow_phase_does_not_pass(self):
        self.note(195, [0], "progress")
        self.note(200, EVERYONE, "overdue")
        self.assertRegex(self.findings(), "^checker: .* stopped in a slow phase")


class NextJob(Story):
    """Rank 9 writes nothing as the job forms. Its successor speaks first in the next job."""

    def setUp(self):
        super().setUp()
        for lines in self.records.values():
            lines[:] = [line for line in lines if not re.search(" epoch | 109 member ", line)]
        self.note(1.3, range(9), "failed lost 9")
        self.note(1.4, range(9), "leaving")
        everyone = listed(EVERYONE)
        for rank in EVERYONE:
            pid = 200 + rank
            self.records[rank // PER_HOST] += [
                f"3 {pid} started {rank}",
                f"{4 - rank / 100} {pid} member 0 {rank} {everyone} - {everyone}",
                f"5 {pid} epoch 1 0 done 0 0 - 0 0 0", f"6 {pid} leaving"]

    def test_the_successor_does_not_stand_in_for_one_that_was_killed(self):
        self.note(1, [9], "killed")
        self.assertEqual(self.findings(), "")

    def test_one_that_was_not_killed_may_not_be_named(self):
        self.note(2, [9], "unformed")
        self.assertRegex(self.findings(), r"\[9\] were not lost")


if __name__ == "__main__":
    unittest.main()
