"""Exit codes, replacements, spares and restarted launchers."""

import json
import os
import re
import signal
import subprocess
import time
import unittest
from pathlib import Path

from harness import ENDLESS, PUPPET, TIME_TO_APPLY_S, LauncherTest, unless_rank, values
from programs import is_alive, state_of, wait_until

KILLED = 128 + signal.SIGKILL
# Goes before a puppet and its folder. A replacement never gets as far as joining.
ONLY_ONCE = ["sh", "-c", 'mkdir "$1/began$RELAY_RANK" 2>/dev/null || exec sleep 1000; exec "$0" "$1"']
# The same, but a replacement joins once there is a file `go`.
LATE_THE_SECOND_TIME = [
    "sh", "-c", 'mkdir "$1/began$RELAY_RANK" 2>/dev/null || until [ -e "$1/go" ]; do sleep 0.1; '
    'done; exec "$0" "$1"']


class RecoveryTest(LauncherTest):
    def start_job(self, count, *flags):
        launcher = self.start("-n", count, *flags, *self.obedient_puppet)
        return launcher, launcher.events("joined", count)

    def start_pair_on(self, node, nodes, *flags):
        return self.start_node(node, nodes, "-n", 2, *flags, *self.obedient_puppet)

    def start_impatient(self, nodes, *command, count=1):
        """Launchers that give a replacement 6 s to apply."""
        flags = ["--restart", "--startup-timeout", 5, "--timeout", 1]
        return [self.start_node(node, nodes, "-n", count, *flags, *command, *self.obedient_puppet,
                                RELAY_REPLACEMENT_WAIT_S="0") for node in range(nodes)]

    def assert_ends(self, launcher, puppets, code):
        self.order(launcher, puppets, "exit 0")
        self.assertEqual(launcher.finish(), code, launcher.errors)


class ExitCode(RecoveryTest):
    def test_survivors_run_on_and_the_death_is_reported(self):
        launcher, (dead, *survivors) = self.start_job(3)
        self.kill([dead])
        launcher.wait_for_error("died of signal 9")
        self.assertRegex(launcher.errors, "rank 0 on .* died")
        self.order(launcher, survivors, "fail 0")
        self.assert_ends(launcher, survivors, KILLED)

    def test_a_reported_failure_counts_although_all_exit_0(self):
        launcher, joined = self.start_job(2)
        self.order(launcher, joined[:1], "fail 0")
        self.assert_ends(launcher, joined, 1)

    def test_last_words_to_a_paused_launcher_are_heard(self):
        launcher, joined = self.start_job(1)
        os.kill(launcher.pid, signal.SIGSTOP)
        self.order(launcher, joined, "fail 0")
        self.order(launcher, joined, "exit 0")
        wait_until(lambda: not is_alive(joined[0]["pid"]), "it has exited")
        os.kill(launcher.pid, signal.SIGCONT)
        self.assertEqual(launcher.finish(), 1)

    def test_those_left_out_of_a_regroup_are_forgiven(self):
        launcher, (dead, expelled, *survivors) = self.start_job(4)
        self.kill([dead])
        self.order(launcher, [expelled, *survivors], "fail 0")
        self.order(launcher, [expelled], "leave")
        self.regroup({launcher: survivors}, 1)
        self.order(launcher, survivors, "fail 0")
        self.order(launcher, [expelled], "exit 3")
        self.assert_ends(launcher, survivors, 0)

    def test_a_failure_of_the_new_generation_is_not(self):
        launcher, (dead, *survivors) = self.start_job(3)
        self.kill([dead])
        self.regroup({launcher: survivors}, 1)
        self.order(launcher, survivors, "fail 1")
        self.assert_ends(launcher, survivors, 1)

    def test_a_member_of_the_new_generation_that_died_before_saying_so_is_not(self):
        launcher, (survivor, dead) = self.start_job(2)
        self.order(launcher, [dead], "regroup 0 0")
        self.order(launcher, [survivor], "await-failure")
        os.kill(dead["pid"], signal.SIGSTOP)
        wait_until(lambda: state_of(dead["pid"]) == "T", "it has stopped")
        self.order(launcher, [survivor], "regroup 0 0")
        self.assertIn(dead["incarnation"], launcher.events("regrouped", 1)[0]["members"])
        self.kill([dead])
        self.assert_ends(launcher, [survivor], KILLED)


class LateLosses(RecoveryTest):
    """A process goes after the list of an earlier loss is out, and before the regroup."""

    def start_and_lose_the_first(self, count, *flags):
        launcher, (dead, *rest) = self.start_job(count, *flags)
        self.kill([dead])
        replacements = launcher.events("joined", 1) if "--restart" in flags else []
        self.order(launcher, rest, "await-failure")
        return launcher, replacements + rest

    def assert_next_list(self, nodes, members, lost, newcomers=()):
        """`nodes` has each launcher's living puppets."""
        for launcher, puppets in nodes.items():
            veterans = [puppet for puppet in puppets if puppet not in newcomers]
            self.order(launcher, veterans, f"regroup {60 if newcomers else 0} 0")
        for launcher, puppets in nodes.items():
            self.assertEqual(values(launcher.events("regrouped", len(puppets)), "members"),
                             [values(members, "incarnation")] * len(puppets))
            self.assertEqual(values(self.order(launcher, puppets, "await-failure"), "lost"),
                             [lost] * len(puppets))

    def test_a_crash_is_in_the_next_list(self):
        launcher, (late, *survivors) = self.start_and_lose_the_first(4)
        self.kill([late])
        self.assert_next_list({launcher: survivors}, [late, *survivors], [0])
        self.order(launcher, survivors, "fail 1")
        self.regroup({launcher: survivors}, 2)
        self.assert_ends(launcher, survivors, 0)

    def test_so_is_one_after_that_list(self):
        launcher, (late, later, *survivors) = self.start_and_lose_the_first(5)
        self.kill([late])
        self.assert_next_list({launcher: [later, *survivors]}, [late, later, *survivors], [0])
        self.kill([later])
        self.assert_next_list({launcher: survivors}, [later, *survivors], [0])

    def test_newcomers_are_told_the_same_and_its_replacement_comes_after(self):
        launcher, (first, late, *survivors) = self.start_and_lose_the_first(4, "--restart")
        self.kill([late])
        [second] = launcher.events("joined", 1)
        self.assert_next_list({launcher: [first, *survivors]}, [first, late, *survivors], [1],
                              newcomers=[first])
        self.regroup({launcher: [first, second, *survivors]}, 2, [second])

    def test_dead_launchers_are_named_and_cost_no_votes_a_second_time(self):
        launchers = [self.start_pair_on(node, 5) for node in range(5)]
        pairs = [launcher.events("joined", 2) for launcher in launchers]
        # However slowly these die, they must make one list.
        for launcher in launchers:
            os.kill(launcher.pid, signal.SIGSTOP)
        self.kill(pairs[2] + pairs[3])
        for launcher in launchers:
            os.kill(launcher.pid, signal.SIGCONT)
        nodes = {launchers[4]: pairs[4]}
        self.order(launchers[4], pairs[4], "await-failure")
        for launcher in launchers[:2]:
            launcher.process.kill()
        self.assert_next_list(nodes, pairs[0] + pairs[1] + pairs[4], [0, 1, 2, 3])
        self.regroup(nodes, 2)

    def test_a_node_whose_replacement_is_kept_waiting_still_votes(self):
        launchers = [self.start_node(node, 3, "-n", 1, "--restart", *self.obedient_puppet)
                     for node in range(3)]
        [late], [dead], [survivor] = (launcher.events("joined", 1) for launcher in launchers)
        self.kill([dead])
        [first] = launchers[1].events("joined", 1)
        self.order(launchers[2], [survivor], "await-failure")
        self.kill([late])
        [second] = launchers[0].events("joined", 1)
        self.assert_next_list({launchers[1]: [first], launchers[2]: [survivor]},
                              [late, first, survivor], [0], newcomers=[first])
        launchers[1].process.kill()
        self.order(launchers[2], [survivor], "regroup 1 0")
        for launcher in launchers[0], launchers[2]:
            self.assertEqual(values(launcher.events("regrouped", 1), "generation"), [2])

    def leave_only_one_member_to_an_interim(self):
        """Returns three launchers, and that member. Replacements wait on the first two."""
        launchers = [self.start_node(node, 3, "-n", 1 if node < 2 else 2,
                                     *(["--restart"] if node < 2 else []), *self.obedient_puppet)
                     for node in range(3)]
        late = [launcher.events("joined", 1)[0] for launcher in launchers[:2]]
        dead, survivor = launchers[2].events("joined", 2)
        self.kill([dead])
        self.order(launchers[2], [survivor], "await-failure")
        self.kill(late)
        for launcher in launchers[:2]:
            launcher.events("joined", 1)
        time.sleep(TIME_TO_APPLY_S)
        self.order(launchers[2], [survivor], "regroup 0 0")
        launchers[2].events("regrouped", 1)
        self.order(launchers[2], [survivor], "await-failure")
        return launchers, survivor

    def test_a_majority_of_nothing_but_waiting_replacements_goes_on(self):
        launchers, _ = self.leave_only_one_member_to_an_interim()
        launchers[2].process.kill()
        for launcher in launchers[:2]:
            launcher.events("regrouped", 1)

    def test_a_minority_of_them_does_not(self):
        launchers, _ = self.leave_only_one_member_to_an_interim()
        for launcher in launchers[1:]:
            launcher.process.kill()
        launchers[0].events("refused", 1)

    def test_nor_do_they_if_the_last_member_has_chosen_to_leave(self):
        launchers, survivor = self.leave_only_one_member_to_an_interim()
        self.order(launchers[2], [survivor], "leave")
        for launcher in launchers[:2]:
            launcher.events("refused", 1)

    def test_one_that_leaves_instead_of_regrouping_fails_nothing(self):
        launcher, (leaver, *survivors) = self.start_and_lose_the_first(4)
        self.order(launcher, [leaver], "leave")
        self.regroup({launcher: survivors}, 1)

    def test_one_that_an_exception_unwinds_is_in_the_next_list(self):
        launcher, (thrower, leaver, *survivors) = self.start_and_lose_the_first(5)
        self.order(launcher, [leaver], "leave")
        self.order(launcher, [thrower], "throw")
        self.assert_next_list({launcher: survivors}, [thrower, *survivors], [0])
        self.regroup({launcher: survivors}, 2)

    def test_so_is_one_that_returns_from_main_with_any_code(self):
        launcher, (failing, finishing, leaver, *survivors) = self.start_and_lose_the_first(6)
        self.order(launcher, [leaver], "leave")
        self.order(launcher, [leaver, failing], "exit 1")
        self.order(launcher, [finishing], "exit 0")
        self.assert_next_list({launcher: survivors}, [failing, finishing, *survivors], [0, 1])
        self.regroup({launcher: survivors}, 2)

    def test_so_it_is_on_another_node_in_a_regroup_that_no_loss_called_for(self):
        launchers = [self.start_pair_on(node, 2) for node in range(2)]
        pair, (survivor, thrower) = (launcher.events("joined", 2) for launcher in launchers)
        self.order(launchers[0], pair, "regroup 0 0")
        self.order(launchers[1], [thrower], "await-failure")
        self.order(launchers[1], [thrower], "throw")
        self.order(launchers[1], [survivor], "regroup 0 0")
        for launcher, puppets in zip(launchers, (pair, [survivor])):
            launcher.events("regrouped", len(puppets))
            self.assertEqual(values(self.order(launcher, puppets, "await-failure"), "lost"),
                             [[3]] * len(puppets))

    def test_a_healthy_job_shrinks_in_one_regroup_however_late_some_leave(self):
        launcher, (early, late, *survivors) = self.start_job(4)
        self.order(launcher, [early], "leave")
        self.order(launcher, survivors, "regroup 0 0")
        self.order(launcher, [late], "await-failure")
        self.send_order([late], "leave")
        # The others may have regrouped before it says that it has left.
        events = sorted(map(json.loads, launcher.lines(3)), key=lambda event: event["rank"])
        self.assertEqual(values(events, "event"), ["obeyed", "regrouped", "regrouped"])
        self.assertEqual(values(events[1:], "members"), [values(survivors, "incarnation")] * 2)


class NodesThatHaveLeft(RecoveryTest):
    """The lower of two nodes, which would win a tie, has left the job. Its processes run on."""

    def start_and_leave(self, *flags):
        left, staying = (self.start_pair_on(node, 2, *flags) for node in range(2))
        leavers, survivors = (launcher.events("joined", 2) for launcher in (left, staying))
        self.order(left, leavers, "leave")
        # The list comes only after the agent of the leavers has had its say.
        self.regroup({staying: survivors}, 1)
        return left, leavers, staying, survivors

    def test_its_launcher_may_be_killed_before_the_others_regroup(self):
        left, staying = (self.start_pair_on(node, 2) for node in range(2))
        leavers, survivors = (launcher.events("joined", 2) for launcher in (left, staying))
        self.order(left, leavers, "leave")
        self.order(staying, survivors[:1], "regroup 0 0")
        self.assertEqual(values(self.order(staying, survivors[1:], "await-failure"), "lost"),
                         [[0, 1]])
        os.kill(left.pid, signal.SIGKILL)
        left.finish()
        self.order(staying, survivors[1:], "regroup 0 0")
        self.assertEqual(values(staying.events("regrouped", 2), "members"),
                         [values(survivors, "incarnation")] * 2)
        self.assert_ends(staying, survivors, 0)

    def test_both_launchers_end_well_however_late_the_leavers_exit(self):
        left, leavers, staying, survivors = self.start_and_leave()
        self.assert_ends(staying, survivors, 0)
        self.assert_ends(left, leavers, 0)

    def test_a_replacement_is_refused_there(self):
        left, leavers, staying, survivors = self.start_and_leave("--restart")
        self.kill(leavers[:1])
        left.events("joined", 1)
        self.assertIn("this node has left the job", left.events("refused", 1)[0]["message"])
        self.assert_ends(staying, survivors, 0)


class Replacements(RecoveryTest):
    def test_a_replacement_takes_the_rank_and_node_and_applies_to_the_latest_roster(self):
        launcher, members = self.start_job(3, "--restart", "--emulate-nodes", 3)
        for generation in range(2):
            dead = members[generation]
            self.kill([dead])
            [replacement] = launcher.events("joined", 1)
            for field in ("rank", "launch_rank", "node_key", "signature"):
                self.assertEqual(replacement[field], dead[field])
            self.assertTrue(replacement["must_apply"])
            self.assertEqual(replacement["generation"], generation)
            members[generation] = replacement
            self.regroup({launcher: members}, generation + 1, [replacement])
        self.assert_ends(launcher, members, 0)

    def test_the_launcher_looks_up_no_strangers_while_it_has_deaths_to_report(self):
        launcher, (_, dead) = self.start_job(2, "--restart")
        counts = Path(f"/proc/{launcher.pid}/task/{launcher.pid}/io")
        if not counts.exists():
            self.skipTest("the kernel counts no reads")

        def reads():
            return int(re.search(r"syscr: (\d+)", counts.read_text())[1])

        for _ in range(200):
            stranger = subprocess.Popen(["sleep", "1000"])
            self.addCleanup(stranger.wait)
            self.addCleanup(stranger.kill)
        start = time.monotonic()
        before = reads()
        self.kill([dead])
        launcher.events("joined", 1)
        # It also reads a few times a second, whatever happens.
        self.assertLess(reads() - before, 100 + 50 * (time.monotonic() - start))

    def test_an_admitted_replacement_answers_for_itself(self):
        launcher, (survivor, dead) = self.start_job(2, "--restart")
        self.kill([dead])
        [replacement] = launcher.events("joined", 1)
        self.regroup({launcher: [survivor, replacement]}, 1, [replacement])
        self.order(launcher, [replacement], "exit 7")
        self.assert_ends(launcher, [survivor], 7)
        self.assertEqual(launcher.errors.count("restarting"), 1)

    def test_restarts_stop_at_the_limit(self):
        launcher, (survivor, dead) = self.start_job(2, "--restart", "--max-restarts", 1)
        self.kill([dead])
        self.kill(launcher.events("joined", 1))
        wait_until(lambda: launcher.errors.count("died") == 2, "both deaths are reported")
        self.assert_ends(launcher, [survivor], KILLED)
        self.assertEqual(launcher.errors.count("restarting"), 1)

    def test_progress_starts_the_count_again(self):
        launcher, (survivor, dead) = self.start_job(2, "--restart", "--max-restarts", 1)
        for generation in range(1, 4):
            self.order(launcher, [dead], "progress")
            self.kill([dead])
            [dead] = launcher.events("joined", 1)
            self.regroup({launcher: [survivor, dead]}, generation, [dead])
        self.kill([dead])
        wait_until(lambda: launcher.errors.count("died") == 4, "all deaths are reported")
        self.assert_ends(launcher, [survivor], KILLED)
        self.assertEqual(launcher.errors.count("restarting"), 3)

    def regroup_before_the_replacement_has_joined(self):
        """Its host has no survivor. Returns the survivor's launcher."""
        launchers = [self.start_node(node, 2, "-n", 1, "--restart", *LATE_THE_SECOND_TIME,
                                     *self.obedient_puppet) for node in range(2)]
        survivor, dead = (launcher.events("joined", 1) for launcher in launchers)
        self.kill(dead)
        self.order(launchers[0], survivor, "await-failure")
        self.order(None, survivor, "regroup-by-default")
        return launchers[0]

    def test_a_regroup_waits_for_one_that_is_being_started(self):
        launcher = self.regroup_before_the_replacement_has_joined()
        time.sleep(2)
        Path(self.obedient_puppet[-1], "go").touch()
        self.assertEqual(len(launcher.events("regrouped", 1)[0]["members"]), 2)

    def test_but_not_for_ever(self):
        launcher = self.regroup_before_the_replacement_has_joined()
        self.assertEqual(len(launcher.events("regrouped", 1)[0]["members"]), 1)

    def test_the_program_of_a_dead_wrapper_does_not_run_beside_its_replacement(self):
        launcher = self.start("-n", 2, "--restart", "sh", "-c", '"$@"; true', "sh",
                              *self.obedient_puppet)
        orphan = launcher.events("joined", 2)[1]["pid"]
        wrapper = os.getpgid(orphan)
        os.kill(wrapper, signal.SIGKILL)
        launcher.events("joined", 1)
        wait_until(lambda: not is_alive(orphan), "the program has gone")

    def test_a_whole_nodes_replacements_get_their_chance_without_node_0(self):
        launchers = [self.start_pair_on(node, 3, "--restart") for node in range(3)]
        _, survivors, dead = [launcher.events("joined", 2) for launcher in launchers]
        with self.in_one_list([launchers[2], launchers[1]]):
            launchers[0].process.kill()
            self.kill(dead)
        replacements = launchers[2].events("joined", 2)
        time.sleep(6)  # Longer than applicants get when the job is plainly over.
        self.regroup({launchers[1]: survivors, launchers[2]: replacements}, 1, replacements,
                     wait_s=0)
        self.assert_ends(launchers[1], survivors, 0)
        self.assert_ends(launchers[2], replacements, 0)

    def test_they_wait_for_a_regroup_however_late_it_comes(self):
        launchers = self.start_impatient(3, count=2)
        first, (leaver, dead), all_dead = [each.events("joined", 2) for each in launchers]
        with self.in_one_list(launchers):
            self.kill([dead, *all_dead])
        nodes = {launchers[0]: first, launchers[1]: launchers[1].events("joined", 1),
                 launchers[2]: launchers[2].events("joined", 2)}
        self.order(launchers[1], [leaver], "exit 0")
        time.sleep(8)
        self.assertNotIn("sending SIGTERM", launchers[1].errors + launchers[2].errors)
        self.regroup(nodes, 1, nodes[launchers[1]] + nodes[launchers[2]], wait_s=0)
        for launcher, puppets in nodes.items():
            self.assert_ends(launcher, puppets, 0)

    def test_they_are_ended_once_no_member_is_left_though_every_launcher_has_one(self):
        launchers = self.start_impatient(3, count=2)
        puppets = [launcher.events("joined", 2) for launcher in launchers]
        self.kill([puppets[0][0], puppets[1][0], *puppets[2]])
        for launcher, count in zip(launchers, (1, 1, 2)):
            launcher.events("joined", count)
        self.order(None, [puppets[0][1], puppets[1][1]], "exit 0")
        self.assertEqual([launcher.finish() for launcher in launchers], [KILLED] * 3)

    def test_and_after_the_pause_limit_if_the_only_survivor_hangs(self):
        launchers = self.start_impatient(2, "--pause-limit", 1)
        dead, [hung] = [launcher.events("joined", 1) for launcher in launchers]
        os.kill(hung["pid"], signal.SIGSTOP)
        self.kill(dead)
        launchers[0].events("joined", 1)
        self.assertEqual(launchers[0].finish(), KILLED)

    def test_but_not_while_a_survivor_waits_for_replacements(self):
        flags = ["-n", 1, "--timeout", 1, "--startup-timeout", 5, "--pause-limit", 1]
        launchers = [self.start_node(node, 3, *flags, *more, *self.obedient_puppet,
                                     RELAY_REPLACEMENT_WAIT_S="0")
                     for node, more in enumerate([[], [], ["--restart"]])]
        survivor, *dead = [launcher.events("joined", 1) for launcher in launchers]
        with self.in_one_list(launchers):
            self.kill(dead[0] + dead[1])
        replacement = launchers[2].events("joined", 1)
        self.regroup({launchers[0]: survivor, launchers[2]: replacement}, 1, replacement, wait_s=15)

    def test_replacements_that_never_apply_are_ended(self):
        launchers = self.start_impatient(2, *ONLY_ONCE)
        self.kill(launchers[1].events("joined", 1))
        self.assertEqual(launchers[1].finish(), KILLED)

    def test_a_node_keeps_its_vote_when_its_replacements_are_ended(self):
        launchers = self.start_impatient(3, *ONLY_ONCE)
        puppets = [launcher.events("joined", 1) for launcher in launchers]
        self.kill(puppets[2])
        launchers[2].wait_for_error("sending SIGTERM")
        time.sleep(3)
        self.assertIsNone(launchers[2].process.poll())
        self.order(None, puppets[0] + puppets[1], "exit 0")
        self.assertEqual(launchers[2].finish(), KILLED)


class Spares(RecoveryTest):
    def test_spares_have_unique_ranks_past_the_job_and_do_not_keep_it_from_ending(self):
        launchers = [self.start_pair_on(node, 2, "--spares", node + 1) for node in range(2)]
        joined = [launchers[0].events("joined", 3), launchers[1].events("joined", 4)]
        self.assertEqual([values(each, "rank") for each in joined], [[0, 1, 4], [2, 3, 5, 6]])
        for launcher, puppets in zip(launchers, joined):
            self.assertEqual(values(puppets[:2], "size"), [4, 4])
            for puppet in puppets:
                self.assertEqual(puppet["must_apply"], puppet["rank"] >= 4)
            self.order(launcher, puppets[:2], "exit 0")
        for launcher in launchers:
            self.assertEqual((launcher.finish(), launcher.errors), (0, ""))

    def test_a_spare_waits_for_a_regroup_though_its_hosts_ranks_have_ended_well(self):
        first, second = [self.start_pair_on(node, 2, "--spares", node) for node in range(2)]
        members = first.events("joined", 2)
        *leavers, spare = second.events("joined", 3)
        self.order(second, leavers, "exit 0")
        time.sleep(5)  # Longer than a spare gets when the job is plainly over.
        self.assertTrue(is_alive(spare["pid"]))
        self.regroup({first: members, second: [spare]}, 1, [spare], wait_s=0)
        self.assert_ends(first, members, 0)
        self.assert_ends(second, [spare], 0)

    def test_a_spare_that_crashes_at_once_does_not_matter(self):
        script = '[ $RELAY_RANK = 2 ] && kill -KILL $$; exec "$0"'
        self.assertEqual(self.start("-n", 2, "--spares", 1, "sh", "-c", script, PUPPET).finish(), 0)

    def test_an_admitted_spare_outlives_the_first_members(self):
        launcher = self.start("-n", 2, "--spares", 1, *self.obedient_puppet)
        member, dead, spare = launcher.events("joined", 3)
        self.kill([dead])
        self.regroup({launcher: [member, spare]}, 1, [spare])
        self.order(launcher, [member], "exit 0")
        time.sleep(4)  # Longer than a spare that was not admitted gets.
        self.assert_ends(launcher, [spare], 0)


class Dismissals(RecoveryTest):
    def test_it_says_how_long_replacements_waited_for_a_job_elsewhere(self):
        launchers = self.start_impatient(2, *ONLY_ONCE)
        self.kill(launchers[1].events("joined", 1))
        launchers[1].finish()
        self.assertRegex(launchers[1].errors,
                         "sending SIGTERM to rank 1 on .* after 6 s: .*--startup-timeout")

    def test_it_says_that_the_job_ended_without_a_replacement(self):
        launcher, (survivor, dead) = self.start_job(2, "--restart")
        self.kill([dead])
        launcher.events("joined", 1)
        self.assert_ends(launcher, [survivor], KILLED)
        self.assertRegex(launcher.errors, "sending SIGTERM to rank 1 on .*: the job has ended")

    def test_it_says_that_it_kills_even_a_spare(self):
        launcher = self.start("-n", 1, "--spares", 1, "sh", "-c", 'trap "" TERM; exec "$@"', "sh",
                              *self.obedient_puppet)
        self.assert_ends(launcher, launcher.events("joined", 2)[:1], 0)
        self.assertRegex(launcher.errors, "sending SIGKILL to rank 1 on .* after 2 s: .*SIGTERM")

    def test_it_says_why_it_ends_those_of_a_job_that_never_formed(self):
        launcher = self.start("-n", 2, "--startup-timeout", 5, *unless_rank(1, "exec sleep 1000"))
        launcher.finish()
        self.assertRegex(launcher.errors, "sending SIGTERM to rank 1 on .*: the job did not start")


class RestartedLaunchers(RecoveryTest):
    def setUp(self):
        super().setUp()
        self.first, self.second = [self.start_pair_on(node, 2) for node in range(2)]
        self.survivors = self.first.events("joined", 2)
        self.others = self.second.events("joined", 2)

    def restart_second(self):
        self.second.process.kill()
        self.second.finish()
        self.regroup({self.first: self.survivors}, 1)
        return self.start_pair_on(1, 2)

    def test_its_children_apply_to_the_latest_roster_with_their_old_ranks(self):
        restarted = self.restart_second()
        applicants = restarted.events("joined", 2)
        self.assertEqual(values(applicants, "launch_rank"), [2, 3])
        self.assertEqual(values(applicants, "must_apply"), [True, True])
        self.assertEqual(values(applicants, "generation"), [1, 1])
        self.assertEqual(applicants[0]["signature"], self.survivors[0]["signature"])
        time.sleep(TIME_TO_APPLY_S)
        self.regroup({self.first: self.survivors, restarted: applicants}, 2, applicants)
        self.assert_ends(restarted, applicants, 0)

    def test_it_does_not_claim_success_if_none_was_admitted(self):
        restarted = self.restart_second()
        self.assert_ends(restarted, restarted.events("joined", 2), 1)

    def test_the_next_job_at_the_same_address_is_not_taken_for_one(self):
        self.assert_ends(self.second, self.others, 0)
        early = self.start_pair_on(1, 2, "--name", "next", *ENDLESS)
        time.sleep(0.5)
        self.assert_ends(self.first, self.survivors, 0)
        self.start_pair_on(0, 2, "--name", "next")
        self.assertEqual(values(early.events("joined", 2), "must_apply"), [False, False])


if __name__ == "__main__":
    unittest.main()
