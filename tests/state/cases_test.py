"""One small program for each way in which a commit could be lost or misread. They are in cases/."""

import errno
import base64
import contextlib
import ctypes
import os
import shutil
import unittest
import zlib

from programs import finish, launcher, program, run, skip_case, started, temporary_folder

# What commit 149963b left of the case `phases`, after two phases in one process.
FORMAT_1_FOLDER = "commit-3-1120909128"
FORMAT_1_FILES = {
    "manifest":
        "eNoLSs1JrFRIzs/NzSzRUUjLL8pNLFEw5GoUq7/qkzf1NDMDBDBBaUYktlTjftOgNbMfMaABj+3nnUC0Apq4AJR+"
        "eqDHa/m63zwCOMQVcIgbQPkSUDpW5seUAx+21XugqV+mEfGw4ufynAgc4hk4xCvQzP+Utmyn8IbZhyegqe+w2KeU"
        "fDrk9wIc4htwiB9AM//zy3ZLyRCefTfQ1OcvXfWiTOayzAsc4j9wiHMwoprf6ssbsDp/vq0CI2o8HJpy2YK1gU13"
        "VJw+4gCv3pPL",
    "rank-0":
        "eNpjYIAARgZUQCyfCY1PLs2Ewzxy+cxo4qTyYeYAABcAADE=",
}

# What commit 3bbd24f left of the case `half-a-phase`, in two processes.
HALF_PHASE_FOLDER = "commit-2-16525923471855520403"
HALF_PHASE_FILES = {
    "manifest":
        "eNoLSs1JrFRIzs/NzSzRUUjLL8pNLFEw4nqwKUZV6+j19UwMqIARiGFiBtPTptsvjnmPLIcMWNDE2zYkOTJes7vG"
        "hCQGoidz2b69dj/8qQKafgEo/fRAj9fydb95BHCIK+AQN8Ah7oBDPACHeAIO8QJYOEDpWQlMl7vFatYtQFO/TCPi"
        "YcXP5TkbcIgfwCF+AYf4AxziH3CIwwIbXVwAKi4BFZ/RaWn60FWjUwMqDgvXfVXqciLXXSI90CL40JTLFqwNbLqj"
        "4tQVBwBxd59g",
    "rank-0":
        "eNpjYIAARgZUQC8+MwMmgMkxIbEHikYHTDjcCgAU5AAi",
}


def command(processes, *arguments, flags=()):
    return [*launcher(processes), *flags, program("state-cases"), *arguments]


def lines_of(processes, *arguments, flags=(), **variables):
    return run(command(processes, *arguments, flags=flags), variables).stdout.splitlines()


def obey_permissions():
    """Even as root, from the next exec on."""
    capbset_drop, dac_override = 24, 1
    ctypes.CDLL(None).prctl(capbset_drop, ctypes.c_ulong(dac_override), 0, 0, 0)


class CaseTest(unittest.TestCase):
    def setUp(self):
        self.folder = temporary_folder(self)
        self.directory = self.folder / "saved"

    def phases(self, end, processes=2, **variables):
        return lines_of(processes, "phases", self.directory, end, **variables)

    def commits(self):
        return sorted(self.directory.glob("commit-*"))

    def contents(self):
        return {path: path.is_file() and path.read_bytes() for path in self.directory.rglob("*")}

    def assert_all_fail(self, lines, count, words):
        self.assertEqual(lines, (lines[:1] or ["a failure"]) * count)
        self.assertRegex(lines[0], f"^failed, {words}")


class Fence(CaseTest):
    @contextlib.contextmanager
    def held_job(self, processes, end, where, **variables):
        """The job waits for as long as the block lasts. Its later lines are then in the list."""
        release = self.folder / "release"
        later = []
        with started(command(processes, "phases", self.directory, end),
                     {where: str(release), **variables}) as job:
            self.assertIn("waiting\n", job.stdout)
            yield later
            release.touch()
            later += [line.strip() for line in job.stdout if line != "waiting\n"]
            finish(job)

    def test_a_job_that_was_overtaken_can_commit_no_more(self):
        with self.held_job(1, 20, "WAIT_IN_PHASE_3") as later:
            self.assertEqual(self.phases(10)[-1], "committed 10")
            left = self.contents()
        self.assert_all_fail(later, 1, "aborted: .*taken over by another job")
        self.assertEqual(self.contents(), left)
        self.assertEqual(self.phases(0), ["restored 10"])

    def test_one_that_has_ended_without_a_commit_has_overtaken_nobody(self):
        for variables in [{}, {"LOSE_ONE": "1"}]:
            shutil.rmtree(self.directory, ignore_errors=True)
            (self.folder / "release").unlink(missing_ok=True)
            with self.held_job(2, 5, "WAIT_IN_PHASE_3", **variables) as later:
                self.assertEqual(self.phases(0), ["restored 3"])
            self.assertEqual(later[-1], "committed 5", later)
            self.assertEqual(self.phases(0), ["restored 5"])

    def assert_gives_way_to_a_live_job(self, where):
        release = self.folder / "release-second"
        with contextlib.ExitStack() as stack:
            with self.held_job(1, 4, where) as later:
                second = stack.enter_context(started(command(1, "phases", self.directory, 4),
                                                     {"WAIT_IN_PHASE_3": str(release)}))
                self.assertIn("waiting\n", second.stdout)
                left = self.contents()
            self.assert_all_fail(later, 1, "aborted: .*taken over by another job")
            self.assertEqual(self.contents(), left)
            release.touch()
            self.assertIn("committed 4\n", second.stdout)
            finish(second)

    def test_but_one_that_is_still_there_has(self):
        self.assert_gives_way_to_a_live_job("WAIT_IN_PHASE_3")

    def test_the_survivors_of_an_overtaken_job_do_not_put_back_what_they_hold(self):
        with self.held_job(2, 4, "WAIT_IN_PHASE_3", LOSE_ONE="1") as later:
            self.assertEqual(self.phases(10)[-1], "committed 10")
            left = self.contents()
        self.assertRegex(later[-1], "^failed, aborted: .*taken over by another job")
        self.assertEqual(self.contents(), left)
        self.assertEqual(self.phases(0), ["restored 10"])

    def test_a_damaged_file_costs_nothing_while_its_part_is_in_memory(self):
        with self.held_job(3, 4, "WAIT_IN_PHASE_3", LOSE_ONE="1", NO_COPIES="1") as later:
            (self.commits()[0] / "rank-0").write_bytes(b"damaged")
        self.assertEqual(later, ["restored 3", "committed 4"])

    def test_survivors_that_read_the_directory_need_no_room_there(self):
        with self.held_job(3, 4, "WAIT_IN_PHASE_3", LOSE_ONE="1", NO_COPIES="1",
                           FULL_IN_RESTORE="1") as later:
            pass
        self.assertEqual(later, ["restored 3", "committed 4"])
        self.assertEqual(len(self.commits()), 1)
        self.assertEqual(self.phases(0), ["restored 4"])

    def test_nor_do_those_that_have_all_in_memory(self):
        with self.held_job(3, 4, "WAIT_IN_PHASE_3", LOSE_ONE="1", FULL_IN_RESTORE="1") as later:
            pass
        self.assertEqual(later, ["restored 3", "committed 4"])
        self.assertEqual(len(self.commits()), 1)
        self.assertEqual(self.phases(0), ["restored 4"])

    def test_unless_the_directory_has_lost_their_commit(self):
        with self.held_job(3, 4, "WAIT_IN_PHASE_3", LOSE_ONE="1", FULL_IN_RESTORE="1") as later:
            shutil.rmtree(self.commits()[0])
        self.assert_all_fail(later, 2, "aborted: .*No space left")

    def test_a_damaged_manifest_costs_survivors_nothing(self):
        with self.held_job(3, 4, "WAIT_IN_PHASE_3", LOSE_ONE="1", NO_COPIES="1") as later:
            (self.commits()[0] / "manifest").write_bytes(b"damaged")
        self.assertEqual(later, ["restored 3", "committed 4"])

    def test_but_a_file_that_was_the_last_copy_stops_the_job(self):
        with self.held_job(3, 4, "WAIT_IN_PHASE_3", LOSE_ONE="1", NO_COPIES="1") as later:
            (self.commits()[0] / "rank-2").write_bytes(b"damaged")
        self.assert_all_fail(later, 2, "aborted: .*rank-2 is damaged")

    def test_a_commit_that_a_restore_has_ruled_out_is_never_published(self):
        self.phases(3)
        self.assert_gives_way_to_a_live_job("WAIT_TO_PUBLISH")

    def test_but_is_written_again_if_that_job_has_ended_without_a_commit(self):
        self.phases(3)
        with self.held_job(1, 4, "WAIT_TO_PUBLISH") as later:
            self.assertEqual(self.phases(0), ["restored 3"])
        self.assertEqual(later, ["restored 4"])
        self.assertEqual(self.phases(0), ["restored 4"])

    def test_another_program_does_not_stop_the_job(self):
        with self.held_job(1, 4, "WAIT_IN_PHASE_3") as later:
            lines = lines_of(1, "narrow", self.directory, "container")
            self.assert_all_fail(lines, 1, "misuse: .*other containers")
        self.assertEqual(later, ["committed 4"])

    def test_nor_does_the_same_one_that_was_not_told_to_resume(self):
        with self.held_job(1, 4, "WAIT_IN_PHASE_3") as later:
            lines = lines_of(1, "stages", "at-once", 9, "",
                             flags=["--checkpoint-dir", self.directory])
            self.assert_all_fail(lines, 1, "misuse: .*a commit of another job")
        self.assertEqual(later, ["committed 4"])

    def test_a_first_commit_that_comes_just_before_the_claim_is_not_gone_on_from(self):
        release = self.folder / "release"
        self.phases(0)
        other = self.folder / "other"
        lines_of(1, "phases", other, 1)
        with started(command(1, "stages", "at-once", 9, "",
                             flags=["--checkpoint-dir", self.directory]),
                     {"WAIT_TO_CLAIM": str(release)}) as job:
            self.assertIn("waiting\n", job.stdout)
            (commit,) = other.glob("commit-*")
            commit.rename(self.directory / commit.name)
            release.touch()
            self.assertRegex(job.stdout.read(), "^failed, misuse: .*a commit of another job")
            finish(job)

    def test_a_restore_frees_the_room_of_all_but_the_last_commit(self):
        self.phases(1)
        (first,) = self.commits()
        shutil.copytree(first, self.folder / "first")
        self.phases(2)
        last = self.commits()
        shutil.copytree(self.folder / "first", first)
        shutil.copytree(first, self.directory / "commit-99-1.partial")
        self.assertEqual(self.phases(0), ["restored 2"])
        self.assertEqual(self.commits(), last)

    def test_processes_that_see_different_directories_are_refused_before_any_work(self):
        lines = lines_of(4, "phases", f"{self.directory}-", 5)
        self.assert_all_fail(lines, 4, "misuse: .*must see the same directory")

    def test_a_side_that_holds_nothing_does_not_overtake_another_side(self):
        for claim in ["own", "another-job"]:
            self.assertEqual(lines_of(3, "hold-nothing", self.folder / claim, claim), [])
        lines = lines_of(3, "hold-nothing", self.directory, "another-side")
        self.assert_all_fail(lines, 2, "aborted: .*taken over by another job or another side")

    def test_a_directory_that_is_read_only_can_be_restored_from(self):
        self.phases(3)
        for path in [self.directory, *self.contents()]:
            self.addCleanup(path.chmod, path.stat().st_mode)
            path.chmod(path.stat().st_mode & ~0o222)
        if run(["test", "-w", self.directory], preexec_fn=obey_permissions).returncode == 0:
            skip_case(self, "it can't give up the right to write")
        result = run(command(2, "phases", self.directory, 3), preexec_fn=obey_permissions)
        self.assertEqual((result.returncode, result.stdout), (0, "restored 3\n"))
        result = run(command(2, "phases", self.directory, 4), preexec_fn=obey_permissions)
        lines = [line for line in result.stdout.splitlines() if line != "restored 3"]
        self.assert_all_fail(lines, 2, "aborted: .*is read-only")

    def test_so_can_one_on_a_read_only_file_system_that_has_no_sync(self):
        self.phases(3)

        def restore(access, error):
            script = f'mount --bind -o {access} "$0" "$0" && exec "$@"'
            return run(["unshare", "-rm", "sh", "-c", script, self.directory,
                        *command(2, "phases", self.directory, 3)], {"SYNC_ERROR": str(error)})

        if run(["unshare", "-rm", "mount", "--bind", "-o", "ro", self.directory,
                self.directory]).returncode != 0:
            skip_case(self, "it can't mount a file system of its own")
        result = restore("ro", errno.EINVAL)
        self.assertEqual((result.returncode, result.stdout), (0, "restored 3\n"), result.stderr)
        # In each of these, the commit that is shown may not outlast a power cut.
        for access, error in [("ro", errno.EROFS), ("ro", errno.EIO), ("rw", errno.EINVAL)]:
            with self.subTest(access=access, error=error):
                lines = restore(access, error).stdout.splitlines()
                self.assert_all_fail(lines, 2, "aborted: .*could not sync")

    def test_an_interrupted_call_is_made_again(self):
        self.assertEqual(self.phases(1, INTERRUPT="1"), ["restored 0", "committed 1"])


class Strangers(CaseTest):
    def test_a_commit_of_another_user_is_refused(self):
        self.phases(2)
        (commit,) = self.commits()
        for path in [commit, commit / "manifest", commit / "rank-1"]:
            try:
                os.chown(path, 65534, -1)
            except OSError:
                skip_case(self, "it can't give a file away")
            self.assert_all_fail(self.phases(3), 2, f"aborted: .*{path} belongs to another user")
            os.chown(path, os.geteuid(), -1)

    def test_another_users_link_leads_no_commit_elsewhere(self):
        target = self.folder / "private"
        target.mkdir()
        self.folder.chmod(0o1777)
        (self.folder / "team").mkdir()
        (self.folder / "own").symlink_to("far/.")
        for link, directory, name in [(self.directory, self.directory, ""),
                                      (self.folder / "other", self.folder / "other", "a"),
                                      (self.folder / "way", self.folder / "way/on/saved", ""),
                                      (self.folder / "far", self.folder / "own/saved", ""),
                                      (self.folder / "team/commit-of-a", self.folder / "team",
                                       "a")]:
            link.symlink_to(target)
            try:
                os.lchown(link, 65534, -1)
            except OSError:
                skip_case(self, "it can't give a file away")
            self.assert_all_fail(lines_of(2, "phases", directory, 1, STORE_NAME=name), 2,
                                 "aborted: .*another user")
            self.assertEqual(list(target.iterdir()), [])

    def test_nobody_else_may_read_or_change_a_commit(self):
        run(command(1, "phases", self.directory, 1), preexec_fn=lambda: os.umask(0))
        self.assertEqual({path.stat().st_mode & 0o077 for path in self.contents()}, {0})

    def test_a_huge_serial_undoes_nothing(self):
        (self.directory / f"commit-{2**64 - 2}-1.partial").mkdir(parents=True)
        self.assertEqual(self.phases(5)[-1], "committed 5")
        self.assertEqual(self.phases(0), ["restored 5"])

    def test_private_fields_that_have_traded_types_are_refused(self):
        for _ in range(2):
            self.assertEqual(lines_of(2, "whole-samples", self.directory), [])
        self.assert_all_fail(lines_of(2, "real-samples", self.directory), 2,
                             "misuse: .*same types.*score_: int32.* where .*score_: float32")

    def test_a_struct_without_a_list_of_fields_is_kept_in_memory_only(self):
        self.assertEqual(lines_of(2, "unlisted", ""), ["phase"])
        self.assert_all_fail(lines_of(2, "unlisted", self.directory), 2,
                             r"misuse: .*Unlisted.*RELAY_FIELDS\(")
        self.assertFalse(self.directory.exists())

    def test_containers_that_differ_only_in_their_operations_need_labels(self):
        self.assertEqual(lines_of(2, "like-arrays", 1), [])
        self.assert_all_fail(lines_of(2, "like-arrays", 0), 2, "misuse: .*a label of its own")

    def test_sums_are_not_restored_as_maxima(self):
        self.assertEqual(lines_of(2, "operation", self.directory, "add"), ["phase"])
        self.assert_all_fail(lines_of(2, "operation", self.directory, "max"), 2,
                             "misuse: .*operation add, where this State has max")
        self.assertEqual(lines_of(2, "operation", self.directory, "combining-add"), [])

    def test_the_oldest_format_opens_beside_an_unfinished_commit(self):
        for folder in [FORMAT_1_FOLDER, "commit-4-1.partial"]:
            (self.directory / folder).mkdir(parents=True)
            for name, packed in FORMAT_1_FILES.items():
                content = zlib.decompress(base64.b64decode(packed))
                (self.directory / folder / name).write_bytes(content)
        self.assertEqual(self.phases(3), ["restored 2", "committed 3"])

    def test_a_directory_that_is_refused_is_left_as_it_is(self):
        self.phases(2)
        (commit,) = self.commits()
        shutil.copytree(commit, self.directory / "commit-9-1.partial")
        before = self.contents()
        self.assert_all_fail(lines_of(2, "whole-samples", self.directory), 2, "misuse: ")
        self.assertEqual(self.contents(), before)
        for path in commit.glob("manifest*"):
            path.write_bytes(b"Relay commit, format 99\n")
        before = self.contents()
        self.assert_all_fail(self.phases(5), 2, "aborted: .*a newer Relay wrote")
        self.assertEqual(self.contents(), before)

    def test_a_struct_whose_field_was_widened_is_refused(self):
        for place in ["container", "value"]:
            with self.subTest(place):
                for _ in range(2):
                    self.assertEqual(lines_of(2, "narrow", self.folder / place, place), [])
                lines = lines_of(2, "wide", self.folder / place, place)
                self.assert_all_fail(lines, 2, "misuse: .*other containers or values")

    def test_like_containers_whose_labels_have_traded_places_are_refused(self):
        self.assertEqual(lines_of(2, "labels", self.directory, "12"), [])
        lines = lines_of(2, "labels", self.directory, "21")
        self.assert_all_fail(lines, 2, "misuse: .*made in another order")
        lines = lines_of(3, "labels", self.folder / "other", "01", "10")
        self.assert_all_fail(lines, 2, "misuse: .*made in another order")

    def test_a_label_that_has_moved_is_refused_whatever_else_has_changed(self):
        for before, after in [("12", "23"), ("10", "21"), ("12", "01")]:
            with self.subTest(before=before, after=after):
                directory = self.folder / (before + after)
                self.assertEqual(lines_of(2, "labels", directory, before), [])
                lines = lines_of(2, "labels", directory, after)
                self.assert_all_fail(lines, 2, "misuse: .*made in another order")
        lines = lines_of(3, "labels", self.directory, "12", "23")
        self.assert_all_fail(lines, 2, "misuse: .*made in another order")

    def test_a_label_that_stays_may_be_given_to_an_unlike_container_too(self):
        for labels in ["10", "11", "10"]:
            self.assertEqual(lines_of(2, "labels-of-unlike", self.directory, labels), [])
        self.assertEqual(lines_of(3, "labels-of-unlike", self.folder / "other", "12", "22"), [])

    def test_a_job_that_only_reads_leaves_the_labels_as_they_were(self):
        for labels in ["12", "34"]:
            self.assertEqual(lines_of(2, "labels", self.directory, labels), [])
        lines = lines_of(2, "labels", self.directory, "21")
        self.assert_all_fail(lines, 2, "misuse: .*made in another order")

    def test_labels_may_be_added_and_changed(self):
        self.assertEqual(lines_of(2, "labels", self.directory, "05"), [])
        self.assertEqual(lines_of(3, "labels", self.directory, "12", "34"), [])
        self.assertEqual(lines_of(2, "labels", self.directory, "05"), [])


class Restores(CaseTest):
    def test_newcomers_alone_go_on_from_what_they_got_at_their_admission(self):
        lines = lines_of(2, "replace-everyone", 2, flags=["--restart"])
        self.assertEqual(lines, ["phase 3", "phase 4"])

    def test_newcomers_alone_are_told_that_the_state_is_gone(self):
        lines = lines_of(2, "replace-everyone", 0, flags=["--restart"])
        self.assert_all_fail(lines, 2, "aborted: .*the committed state is gone")

    def test_nothing_is_gone_after_losses_before_the_first_state(self):
        result = run(command(3, "lose-before-the-state"))
        self.assertEqual((result.returncode, result.stdout), (0, ""))

    def assert_only_one_is_lost(self, how, resource, flags=()):
        ending, *others = sorted(lines_of(3, "throw-in-a-body", how, flags=flags))
        self.assertEqual(ending, "ended with 2")
        self.assert_all_fail(others, 1, f"excluded: .*ran out of {resource}")

    def test_a_refusal_of_memory_beside_the_bodys_own_containers_is_only_a_loss(self):
        self.assert_only_one_is_lost("memory", "memory")

    def test_so_is_one_in_a_phase_outside_the_body(self):
        self.assert_only_one_is_lost("outside", "memory")

    def test_and_the_refusal_of_a_thread(self):
        self.assert_only_one_is_lost("thread", "threads")

    def test_also_in_a_slice(self):
        ending, *others = sorted(lines_of(3, "throw-in-a-body", "slice"))
        self.assertEqual(ending, "ended with 2")
        self.assert_all_fail(others, 1, "excluded: .*ran out of threads")

    def test_they_are_still_missed_after_another_exception_or_one_that_is_caught(self):
        for how, told in ("other", 2), ("caught", 3), ("finished-by-a-thread", 3), ("awaited", 3):
            with self.subTest(how):
                self.assert_all_fail(lines_of(3, "throw-in-a-body", how), told,
                                     "misuse: .*destroyed a")

    def test_two_copies_that_the_program_asks_for_beat_the_launchers_none(self):
        self.assert_only_one_is_lost("memory", "memory", flags=["--copies", 0])

    def test_a_filled_first_state_outlives_all_its_copies_in_a_directory(self):
        self.assertEqual(lines_of(6, "fill-first", self.directory, 1, "lose-most"), ["sum 4999500"])

    def test_but_a_new_job_makes_its_own(self):
        self.assertEqual(lines_of(2, "fill-first", self.directory, 1, "lose-all"), [])
        self.assertEqual(lines_of(3, "fill-first", self.directory, 2, "lose-all"), [])
        self.assertEqual(lines_of(6, "fill-first", self.directory, 0, "lose-most"), ["sum 0"])

    def test_even_one_with_other_containers(self):
        self.assertEqual(lines_of(2, "fill-first", self.directory, 1, "lose-all"), [])
        self.assertEqual(self.phases(1), ["restored 0", "committed 1"])

    def test_a_replay_that_sends_nothing_is_ended_after_a_failure(self):
        self.assertEqual(lines_of(4, "dawdle"), ["count 8000"])

    def test_so_is_one_that_slows_down_after_a_burst(self):
        self.assertEqual(lines_of(4, "dawdle", 2047), ["count 8000"])

    def test_the_older_of_two_states_is_refused(self):
        lines = lines_of(1, "older-state")
        self.assertEqual(lines[0], "the newer has committed")
        self.assert_all_fail(lines[1:], 1, "misuse: .*another State has restored")

    def test_the_first_state_is_brought_back_whole_and_only_in_its_own_job(self):
        self.assertEqual(lines_of(3, "seed", self.directory, 10), ["seed 10, table 10"] * 2)
        self.assertEqual(lines_of(1, "seed", self.directory, 20), ["seed 20, table 20"])

    def test_a_value_that_outlives_the_attempt_is_rolled_back(self):
        for copies, phase in [(1, 0), (0, 0), (1, 1)]:
            with self.subTest(copies=copies, phase=phase):
                lines = lines_of(3, "outer-value", self.folder / f"{copies}{phase}", copies, phase)
                self.assertEqual(lines, ["total 50"])

    def test_a_fresh_start_takes_the_first_values(self):
        self.assertEqual(lines_of(3, "afresh"), ["total 45"])

    def test_even_if_only_replacements_are_left(self):
        self.assertEqual(lines_of(2, "afresh", flags=["--restart"]), ["total 45"])

    def test_even_if_the_job_began_from_a_commit_that_has_been_removed(self):
        self.assertEqual(lines_of(3, "afresh-from-directory", self.directory, 2), ["total 25"])
        self.assertEqual(lines_of(3, "afresh-from-directory", self.directory, 4), ["total 45"])

    def test_commits_are_found_whatever_the_locale(self):
        self.phases(3, GROUP_DIGITS="1")
        self.assertEqual(self.phases(0, GROUP_DIGITS="1"), ["restored 3"])
        self.assertEqual(len(self.commits()), 1)

    def test_a_relative_directory_stays_where_it_was(self):
        (self.folder / "elsewhere").mkdir()
        run(command(2, "phases", self.directory.name, 3), {"CHDIR": str(self.folder / "elsewhere")},
            cwd=self.folder)
        self.assertEqual(self.phases(0), ["restored 3"])

    def test_a_map_has_only_the_keys_of_the_commit(self):
        for phase in ["plain", "resumable"]:
            with self.subTest(phase):
                self.assertCountEqual(lines_of(3, "prefill", phase),
                                      [f"key {key}" for key in range(12)])

    def test_a_part_goes_back_after_its_operation_threw(self):
        self.assertEqual(lines_of(2, "half-apply", self.folder / "kill"),
                         ["waiting", "aborted", "count 1"])


class EarlierJobs(CaseTest):
    def stages(self, end, *stages, how="at-once", processes=2, **variables):
        return lines_of(processes, "stages", how, end, *stages or [""],
                        flags=["--checkpoint-dir", self.directory], **variables)

    def assert_refused(self, words, *arguments, **variables):
        before = self.contents()
        self.assert_all_fail(self.stages(*arguments, **variables), 2, f"misuse: .*{words}")
        self.assertEqual(self.contents(), before)

    def test_a_job_goes_on_from_another_only_if_it_is_told_to(self):
        for name in ["", "sample"]:
            self.assertEqual(self.stages(2, name), ["restored 0"])
            self.assert_refused("a commit of another job, with 2 phase.*--resume", 3, name)
            self.assertEqual(self.stages(3, name, RELAY_RESUME="1"), ["restored 2"])

    def test_its_own_commits_need_no_telling(self):
        self.assertEqual(self.stages(3, processes=3, RELAY_COPIES="0", LOSE_IN_PHASE="2"),
                         ["restored 0", "restored 2"])

    def test_a_resumed_job_outlives_a_loss_before_its_first_commit(self):
        self.stages(2)
        self.assertEqual(self.stages(3, RELAY_RESUME="2", RELAY_COPIES="0", LOSE_IN_PHASE="2"),
                         ["restored 2", "restored 2"])

    def test_so_is_a_job_without_a_launcher_refused(self):
        def alone():
            return run([program("state-cases"), "stages", "at-once", 1, ""],
                       {"RELAY_CHECKPOINT_DIR": str(self.directory), "RELAY_LAUNCHER": "none"})

        self.assertEqual(alone().stdout, "restored 0\n")
        self.assertRegex(alone().stdout, "^failed, misuse: .*a commit of another job")

    def test_and_a_second_job_of_one_process_with_the_same_checkpoints(self):
        def lines(**variables):
            return run([program("state-cases"), "two-jobs"],
                       {"RELAY_LAUNCHER": "none", **variables}).stdout.splitlines()

        self.assert_all_fail(lines()[1:], 1, "misuse: .*the state of another job")
        self.assertEqual(lines(RELAY_RESUME="any"), ["restored 0", "restored 1"])

    def test_a_directory_that_was_put_back_or_emptied_is_refused(self):
        self.assert_refused("at least 1 phase.*has 0", 3, RELAY_RESUME="1")
        self.stages(1)
        self.assert_refused("at least 3 phase.*has 1", 3, RELAY_RESUME="3")
        shutil.rmtree(self.commits()[0])
        self.assert_refused("at least 1 phase.*has 0", 3, RELAY_RESUME="1")

    def test_the_phases_of_all_stages_count_together(self):
        self.stages(2, "a", "b")
        self.assert_refused("at least 5 phase.*has 4", 2, "a", "b", "c", RELAY_RESUME="5")
        self.assert_refused("has 0.*only for a Checkpoints with a name", 2, RELAY_RESUME="1")
        self.assertEqual(self.stages(2, "a", "b", "c", RELAY_RESUME="4"),
                         ["restored 2", "restored 2", "restored 0"])
        self.assertEqual(self.stages(2, "d", "c", RELAY_RESUME="6"), ["restored 0", "restored 2"])
        self.assertEqual(self.stages(2, "a", "e", how="in-turn", RELAY_RESUME="8"),
                         ["restored 2", "restored 0"])

    def test_but_only_for_a_job_that_has_one_of_their_names(self):
        self.stages(3, "sample-7")
        (self.directory / "commit-of-sample-7.tar").touch()
        self.assert_refused("no commit of the name Sample-7, only commit-of-sample-7. Check", 4,
                            "Sample-7", RELAY_RESUME="3")

    def test_any_does_not_pass_over_a_commit_that_only_lacks_the_name(self):
        self.stages(3)
        self.assert_refused("without a name.*subfolder", 4, "a", RELAY_RESUME="any")
        self.assertEqual(self.stages(0, "c", "a:.", RELAY_RESUME="any"),
                         ["restored 0", "restored 3"])
        self.assertEqual(self.stages(4, "a:.", RELAY_RESUME="any"), ["restored 3"])
        self.assertEqual(self.stages(1, "b", RELAY_RESUME="any"), ["restored 0"])

    def test_any_takes_what_is_there_and_needs_a_name(self):
        self.assertEqual(self.stages(1, "a", RELAY_RESUME="any"), ["restored 0"])
        self.assertEqual(self.stages(2, "a", RELAY_RESUME="any"), ["restored 1"])
        self.assertRegex(self.stages(2, RELAY_RESUME="any")[0], "^threw: .*needs a name")

    def test_settings_that_make_no_sense_are_refused(self):
        def complaint(stage="", **variables):
            return run([program("state-cases"), "stages", "at-once", 1, stage],
                       {"RELAY_LAUNCHER": "none", **variables}, cwd=self.folder).stdout

        for value in ["0", "-1", "yes"]:
            self.assertRegex(complaint(RELAY_RESUME=value), "^threw: RELAY_RESUME is")
        self.assertRegex(complaint(RELAY_RESUME="1"), "^threw: .*has no directory")
        self.assertRegex(complaint("a:../b"), "^threw: the option subfolder")
        for url in ["s3://bucket/run7", "file:///saved", "git+ssh://host/saved"]:
            self.assertRegex(complaint(RELAY_CHECKPOINT_DIR=url), "^threw: .* is an address")
        self.assertEqual(list(self.folder.iterdir()), [])

    def test_several_checkpoints_need_names_before_any_work(self):
        for names in [("", ""), ("a", ""), ("", "a")]:
            self.assert_refused("each needs a name", 1, *names)
        self.assert_refused("two Checkpoints .* have the name a", 1, "a", "a")
        self.assert_all_fail(lines_of(2, "stages", "at-once", 1, "", ""), 2,
                             "misuse: .*each needs a name")

    def test_neither_a_name_nor_a_folder_is_free_again_once_its_checkpoints_is_gone(self):
        for stages, words in [(("", ""), "each needs a name"), (("a", "a"), "have the name a"),
                              (("a:.", "b:."), "have the folder")]:
            with self.subTest(stages):
                shutil.rmtree(self.directory, ignore_errors=True)
                lines = self.stages(1, *stages, how="in-turn")
                lines.remove("restored 0")
                self.assert_all_fail(lines, 2, f"misuse: .*{words}")

    def test_nor_for_a_retry(self):
        lines = self.stages(2, "a", how="in-turn", LOSE_IN_PHASE="1")
        self.assert_all_fail(lines[1:], 1, "misuse: .*outside the function that is retried")

    def test_the_folders_of_unnamed_checkpoints_open_under_new_names(self):
        self.stages(2)
        lines_of(2, "stages", "at-once", 3, "",
                 flags=["--checkpoint-dir", self.directory / "checkpoints-2"])
        (self.directory / "commit-in-doubt").mkdir()
        self.assertEqual(self.stages(0, RELAY_RESUME="2"), ["restored 2"])
        self.assert_refused("the option subfolder", 4, "a", "b", RELAY_RESUME="1")
        self.assertEqual(self.stages(4, "a:.", "b:checkpoints-2", "c", RELAY_RESUME="5"),
                         ["restored 2", "restored 3", "restored 0"])

    def test_such_a_folder_then_belongs_to_the_name_that_has_committed_there(self):
        self.stages(1)
        self.assertEqual(self.stages(2, "a:.", RELAY_RESUME="any"), ["restored 1"])
        self.assert_refused("a commit of the name a", 2, "b:.", RELAY_RESUME="any")
        self.assert_refused("a commit of the name a", 2, RELAY_RESUME="1")
        self.assertEqual(self.stages(2, "a:.", RELAY_RESUME="any"), ["restored 2"])

    def test_it_belongs_to_the_first_name_that_reads_it_even_if_that_commits_nothing(self):
        self.stages(1)
        self.assertEqual(self.stages(1, "a:.", RELAY_RESUME="any"), ["restored 1"])
        self.assert_refused("a commit of the name a", 2, "b:.", RELAY_RESUME="any")
        self.assert_refused("a commit of the name a", 2, RELAY_RESUME="1")
        self.assertEqual(self.stages(2, "a:.", RELAY_RESUME="any"), ["restored 1"])

    def test_a_commit_that_an_earlier_release_marked_as_incomplete_is_refused(self):
        self.stages(1)
        mark = self.commits()[0] / "incomplete"
        mark.mkdir()
        self.assert_refused("incomplete shows", 2, RELAY_RESUME="1")
        mark.rmdir()
        self.assertEqual(self.stages(2, RELAY_RESUME="1"), ["restored 1"])

    def test_values_that_have_changed_places_are_refused(self):
        def lines_with(*names):
            return lines_of(2, "named-values", self.directory, *names)

        self.assert_all_fail(lines_with("", ""), 2, "misuse: .*both int64.*relay::named")
        self.assert_all_fail(lines_with("a", "a"), 2, "misuse: .*two values with the name a")
        for _ in range(2):
            self.assertEqual(lines_with("reads", "errors"), ["1000 and 3"])
        self.assert_all_fail(lines_with("errors", "reads"), 2,
                             "misuse: .*the value reads where this State has errors")


class LaterContainers(CaseTest):
    LISTED = 2 * sum(range(500))

    def until(self, end, processes=3, quirk="plain", **variables):
        flags = ["--checkpoint-dir", self.directory] + ["--resume"] * self.directory.exists()
        return lines_of(processes, "later", end, quirk, flags=flags, **variables)

    def test_they_outlive_a_loss_in_any_stage(self):
        for stage in range(6):
            with self.subTest(stage):
                lines = lines_of(4, "later", 6, "plain", LOSE_IN_STAGE=str(stage),
                                 RELAY_COMMIT_INTERVAL_S="0")
                self.assertEqual(lines, [f"sum {self.LISTED + 60}"])

    def test_jobs_of_any_size_go_on_from_each_stage(self):
        for end, processes in [(1, 2), (2, 3), (3, 1), (4, 4), (5, 2)]:
            lines = self.until(end, processes)
        self.assertEqual(lines, [f"sum {self.LISTED + 30}"])
        self.assertEqual(self.until(6), [f"sum {self.LISTED + 60}"])

    def test_a_program_that_never_makes_them_passes_them_on(self):
        self.until(4)
        self.assertEqual(self.until(5, 2, "first-only"), [])
        self.assertEqual(self.until(6, 4), [f"sum {self.LISTED + 30}"])

    def test_a_job_that_resumes_may_give_one_a_name_but_no_other_after_that(self):
        self.until(4)
        self.assertEqual(self.until(5, 2, "named-first"), [f"sum {self.LISTED + 30}"])
        self.assert_all_fail(self.until(6, 2, "named-second"), 2, "misuse: .*another name")
        self.assertEqual(self.until(6, 2, "named-first"), [f"sum {self.LISTED + 60}"])

    def test_another_container_in_the_place_of_one_is_refused(self):
        self.until(3)
        self.assert_all_fail(self.until(3, 2, "no-lists"), 2, "misuse: .*same order")

    def test_so_is_one_that_the_state_is_not_told_of_or_that_is_like_an_earlier_one(self):
        self.assert_all_fail(lines_of(2, "later", 6, "untold"), 2, "misuse: .*keep_new_containers")
        self.assert_all_fail(lines_of(2, "later", 6, "twice"), 2, "misuse: .*mix them up")


class Bodies(CaseTest):
    def test_a_body_that_commits_is_refused_before_it_has(self):
        for call in ["commit", "run", "resumable", "rounds", "second-state"]:
            with self.subTest(call):
                directory = self.folder / call
                lines = lines_of(2, "commit-in-a-body", call, flags=["--checkpoint-dir", directory])
                self.assert_all_fail(lines, 2, "misuse: .*its own commit")
                self.assertEqual(lines_of(2, "phases", directory, 0), ["restored 1"])

    def test_a_write_before_a_resumable_phase_is_refused_with_and_without_a_loss(self):
        for deed in ["array-write", "map-write"]:
            for loss, told in [("no-loss", 4), ("loss", 4), ("only-after-a-loss", 3)]:
                with self.subTest(deed=deed, loss=loss):
                    self.assert_all_fail(lines_of(4, "touch", deed, loss), told,
                                         r"misuse: .*a write through local\(\)")

    def test_so_is_a_commit_inside_make(self):
        for loss in ["no-loss", "loss"]:
            with self.subTest(loss):
                self.assert_all_fail(lines_of(4, "touch", "array-commit-in-make", loss), 4,
                                     "misuse: .*make of run_resumable can't make its own")

    def test_but_not_more_room_or_a_write_to_another_container(self):
        for deed in ["map-reserve", "array-beside"]:
            for loss in ["no-loss", "loss"]:
                with self.subTest(deed=deed, loss=loss):
                    self.assertEqual(lines_of(4, "touch", deed, loss), ["total 14400"])

    def test_rounds_of_resumable_phases_outlive_a_loss_and_go_on_in_a_new_job(self):
        for rounds in [3, 4]:
            expected = [10 * done + piece for done in range(rounds) for piece in range(6)]
            self.assertCountEqual(map(int, lines_of(3, "rounds", self.directory, rounds)), expected)


class DifferingCalls(CaseTest):
    def test_all_are_told_of_each_difference(self):
        self.assertEqual(lines_of(4, "differ", self.directory, "nothing"), [])
        for what in ["fewer-slices", "container", "scratch", "copies", "afresh", "commit",
                     "more-slices", "directory", "large"]:
            with self.subTest(what):
                lines = lines_of(4, "differ", self.folder / what, what)
                words = "(epoch|collective)" if what == "commit" else "All processes must"
                self.assert_all_fail(lines, 4, f"misuse: .*{words}")


class Slices(CaseTest):
    def test_half_a_phase_without_notes_of_its_digests_is_resumed(self):
        (self.directory / HALF_PHASE_FOLDER).mkdir(parents=True)
        for name, packed in HALF_PHASE_FILES.items():
            content = zlib.decompress(base64.b64decode(packed))
            (self.directory / HALF_PHASE_FOLDER / name).write_bytes(content)
        result = run(command(2, "half-a-phase", self.directory))
        self.assertEqual((result.returncode, result.stdout), (0, ""))

    def test_half_a_phase_of_this_relay_is_resumed(self):
        run(command(2, "half-a-phase", self.directory, "doomed"), {"RELAY_COMMIT_INTERVAL_S": "0"})
        self.assertTrue(self.commits())
        result = run(command(2, "half-a-phase", self.directory))
        self.assertEqual((result.returncode, result.stdout), (0, ""))

    def test_any_exception_from_a_slice_aborts_the_job(self):
        lines = lines_of(3, "throw-in-a-slice")
        self.assert_all_fail(lines, 2, "aborted: .*no std::exception")


if __name__ == "__main__":
    unittest.main()
