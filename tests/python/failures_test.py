"""However a script ends, the others get an exception that names it, and can regroup."""

import unittest

from harness import run

LOST_RANK_1 = {rank: ["lost", [1]] for rank in (0, 2, 3)}


class Recovery(unittest.TestCase):
    def test_a_phase_is_redone_and_what_is_left_of_the_old_one_harms_nothing(self):
        def program():
            blocks = contextlib.ExitStack()

            def phase(job):
                if job.generation == 0:
                    endless = iter(lambda: (job.rank, np.ones(1000, np.int64)), None)
                    next(blocks.enter_context(relay.Conveyor(job, np.int64).stream(endless)))
                else:
                    blocks.close()
                conveyor = relay.Conveyor(job, np.int64)
                conveyor.exchange(targets=0, items=[1])
                if launch_rank == 1:
                    os.kill(os.getpid(), signal.SIGKILL)
                return len(conveyor.exchange(np.arange(job.size), np.arange(job.size)).items)

            job = relay.Job.join()
            return job.run_with_recovery(phase), job.size, job.generation

        outcome = run(program)
        self.assertEqual(outcome.results, {rank: [3, 3, 1] for rank in (0, 2, 3)})
        self.assertEqual(outcome.stderr.count("Regrouping to start again"), 1)

    def test_a_crash_after_the_first_list_is_named_too_and_uses_up_no_regroup(self):
        def program():
            named = []

            def phase(job):
                if launch_rank == 0:
                    os.kill(os.getpid(), signal.SIGKILL)
                try:
                    relay.Conveyor(job, np.int64).exchange(targets=0, items=[1])
                except relay.JobFailed as failure:
                    if launch_rank == 2:
                        os.kill(os.getpid(), signal.SIGKILL)
                    named.append([job.launch_rank(rank) for rank in failure.lost])
                    raise

            job = relay.Job.join()
            job.run_with_recovery(phase, max_regroups=1)
            return named, job.size

        self.assertEqual(run(program).results, {rank: [[[0], [2]], 2] for rank in (1, 3)})

    def test_so_is_any_end_after_the_first_list_but_a_call_of_leave(self):
        def program():
            import sys
            named = []

            def phase(job):
                if launch_rank == 0:
                    raise ZeroDivisionError
                try:
                    relay.Conveyor(job, np.int64).exchange(targets=0, items=[1])
                except relay.JobFailed as failure:
                    if launch_rank == 3:
                        sys.excepthook = sys.__excepthook__
                    if launch_rank in (2, 3):
                        raise ZeroDivisionError from None
                    if launch_rank == 6:
                        job.leave()
                    if launch_rank in (4, 6):
                        sys.exit(3)
                    named.append([job.launch_rank(rank) for rank in failure.lost])
                    raise

            relay.Job.join().run_with_recovery(phase, max_regroups=1)
            return named

        self.assertEqual(run(program, processes=7).results,
                         {rank: [[0], [2, 3, 4]] for rank in (1, 5)})

    def test_an_abort_is_not_retried(self):
        def program():
            def phase(job):
                if job.rank == 1:
                    job.abort("the input is empty")
                relay.Conveyor(job, np.int64).exchange(targets=0, items=[1])

            job = relay.Job.join()
            with raises(relay.JobFailed, "the input is empty") as caught:
                job.run_with_recovery(phase)
            return caught.exception.reason, job.generation

        self.assertEqual(run(program).results, {rank: ["aborted", 0] for rank in range(4)})

    def test_replacements_give_up_together_with_the_rest(self):
        def program():
            def phase(job):
                conveyor = relay.Conveyor(job, np.int64)
                if job.rank == job.generation:
                    os.kill(os.getpid(), signal.SIGKILL)
                conveyor.exchange(targets=0, items=[1])

            job = relay.Job.join()
            with raises(relay.JobFailed, "max_regroups is 2") as caught:
                job.run_with_recovery(phase, max_regroups=2, replacement_wait=60)
            return caught.exception.lost, job.generation

        self.assertEqual(run(program, flags=["--restart"]).results,
                         {rank: [[2], 2] for rank in (0, 1, 3)})


class Losses(unittest.TestCase):
    def test_survivors_of_a_kill_under_load_name_it_regroup_and_redo_the_phase(self):
        def program(victim):
            def phase(job):
                def batches():
                    for batch in range(40):
                        if batch == 20 and launch_rank == victim:
                            os.kill(os.getpid(), signal.SIGKILL)
                        yield np.arange(60_000) % job.size, np.ones(60_000, np.int64)

                conveyor = relay.Conveyor(job, np.int64)
                with conveyor.stream(batches()) as arrivals:
                    return sum(int(items.sum()) for items, _ in arrivals)

            job = relay.Job.join()
            with raises(relay.JobFailed, f"rank {victim}") as caught:
                phase(job)
            assert job.failure.lost == caught.exception.lost
            job = job.regroup()
            assert job.rank_of_previous(victim) is None
            assert job.missing_ranks() == [victim]
            assert job.previous_rank(job.rank) == job.launch_rank(job.rank) == launch_rank
            return caught.exception.lost, job.size, job.generation, phase(job)

        for victim in (0, 4):
            self.assertEqual(run(program, victim, processes=6, nodes=3).results,
                             {rank: [[victim], 5, 1, 2_400_000]
                              for rank in range(6) if rank != victim})

    def test_a_regroup_that_no_failure_called_for_drops_only_those_that_leave(self):
        def program(ending):
            def phase(job):
                return len(relay.Conveyor(job, np.int64).exchange(range(job.size),
                                                                  range(job.size)).items)

            job = relay.Job.join()
            phase(job)
            if launch_rank == 3:
                job.leave()
            if launch_rank == 1 and ending == "kill":
                os.kill(os.getpid(), signal.SIGKILL)
            if launch_rank in (1, 3):
                sys.exit(0)
            job = job.regroup()
            with raises(relay.JobFailed, "rank 1") as caught:
                phase(job)
            return job.size, caught.exception.lost, phase(job.regroup())

        for ending in ("kill", "exit"):
            with self.subTest(ending):
                self.assertEqual(run(program, ending).results, {0: [3, [1], 2], 2: [3, [1], 2]})

    def test_a_kill_during_a_phase_of_counters_is_raised_and_recovered_from(self):
        def program():
            def phase(job):
                updates = relay.Updates(job)
                array = relay.Array(updates, job.size)
                for batch in range(20):
                    if batch == 10 and launch_rank == 1:
                        os.kill(os.getpid(), signal.SIGKILL)
                    array.add(np.arange(60_000) % job.size)
                updates.finish()
                return int(array.local[0])

            job = relay.Job.join()
            with raises(relay.JobFailed, "rank 1") as caught:
                phase(job)
            return caught.exception.lost, phase(job.regroup())

        self.assertEqual(run(program).results, {rank: [[1], 1_200_000] for rank in (0, 2, 3)})

    def test_a_script_that_dies_of_an_exception_is_named_lost_wherever_it_was(self):
        def program(fatal_place):
            def reach(place):
                if launch_rank == 1 and place == fatal_place:
                    raise RuntimeError("planted")

            def batches():
                yield np.arange(100_000) % 4, np.arange(100_000)
                reach("in the batches")

            def work(job):
                reach("before any conveyor")
                # The exception ends the block, and is still named as a loss.
                with relay.Conveyor(job, np.int64).stream(batches()) as arrivals:
                    for _ in arrivals:
                        reach("in the loop")
                reach("between epochs")
                updates = relay.Updates(job)
                relay.HashMap(updates).add(range(1000))
                reach("in a phase")
                updates.finish()

            with raises(relay.JobFailed, "rank 1") as caught:
                work(relay.Job.join())
            return caught.exception.reason, caught.exception.lost

        for place in ["before any conveyor", "in the batches", "in the loop", "between epochs",
                      "in a phase"]:
            with self.subTest(place):
                outcome = run(program, place)
                self.assertEqual(outcome.results, LOST_RANK_1)
                self.assertIn("RuntimeError: planted", outcome.stderr)
                self.assertNotEqual(outcome.status, 0)

    def test_a_script_that_ends_in_an_open_epoch_is_named_lost(self):
        def program(how):
            job = relay.Job.join()
            conveyor = relay.Conveyor(job, np.int64)
            if job.rank == 1:
                conveyor.begin()
                if how == "exit":
                    sys.exit(0)
                # This thread keeps the process alive until the others have heard.
                threading.Thread(target=wait_for, args=["heard"]).start()
                raise RuntimeError("planted")
            with raises(relay.JobFailed, "rank 1") as caught:
                conveyor.exchange(1, [1])
            announce("heard")
            return caught.exception.reason, caught.exception.lost

        for how in ["exit", "exception, with a thread left"]:
            with self.subTest(how):
                self.assertEqual(run(program, how).results, LOST_RANK_1)

    def test_a_replacement_joins_at_the_regroup(self):
        def program():
            job = relay.Job.join()
            if job.generation == 0:
                if job.rank == 1:
                    os.kill(os.getpid(), signal.SIGKILL)
                raises(relay.JobFailed, "rank 1", relay.Conveyor(job, np.int64).exchange, 0, [1])
                job = job.regroup(replacement_wait=60)
            arrivals = relay.Conveyor(job, np.int64).exchange(range(job.size), [1] * job.size)
            return len(arrivals.items), job.previous_rank(1)

        self.assertEqual(run(program, flags=["--restart"]).results,
                         {rank: [4, None] for rank in range(4)})


class OtherFailures(unittest.TestCase):
    def test_leaving_a_stream_early_fails_the_job_at_the_next_call(self):
        def program():
            job = relay.Job.join()
            first, second = relay.Conveyor(job, np.int64), relay.Conveyor(job, np.int64)
            with raises(relay.JobFailed, "rank 1 .* left its loop early") as caught:
                with first.stream([(1, [1])]) as arrivals:
                    for _ in arrivals:
                        break
                second.exchange(0, [1])
            return caught.exception.reason, caught.exception.lost

        outcome = run(program)
        self.assertEqual(outcome.results, dict.fromkeys(range(4), ["misuse", []]))
        self.assertEqual(outcome.status, 1)

    def test_leaving_a_stream_that_has_a_name_fails_the_job_too(self):
        def program():
            job = relay.Job.join()
            first, second = relay.Conveyor(job, np.int64), relay.Conveyor(job, np.int64)
            stream = first.stream([(1, [1])])
            with raises(relay.JobFailed, "rank 1 .* left its loop early") as caught:
                with stream:
                    for _ in stream:
                        break
                second.exchange(0, [1])
            if job.rank == 1:
                raises(relay.MisuseError, "left early", list, stream)
            return caught.exception.reason

        self.assertEqual(run(program).results, dict.fromkeys(range(4), "misuse"))

    def test_so_it_does_with_a_wrapper_a_signal_handler_and_a_thread(self):
        def program(reads):
            job = relay.Job.join()
            first, second = relay.Conveyor(job, np.int64), relay.Conveyor(job, np.int64)
            signal.signal(signal.SIGUSR1, lambda *_: None)
            threading.Thread(target=threading.Event().wait, daemon=True).start()
            with raises(relay.JobFailed, "rank 1 .* left its loop early") as caught:
                with first.stream([(1, [1])]) as arrivals:
                    numbered = enumerate(arrivals)
                    for _ in numbered if reads or job.rank != 1 else ():
                        break
                second.exchange(0, [1])
            return caught.exception.reason

        for reads in (True, False):
            self.assertEqual(run(program, reads).results, dict.fromkeys(range(4), "misuse"))

    def test_waiting_inside_an_unread_stream_fails_the_job_once_nobody_can_go_on(self):
        def program():
            job = relay.Job.join()
            first, second = relay.Conveyor(job, np.int64), relay.Conveyor(job, np.int64)
            with raises(relay.JobFailed, "waits for rank 1 in an epoch of conveyor 0") as caught:
                with first.stream([(1, [1])]) as arrivals:
                    for _ in arrivals:
                        break
                    second.exchange(0, [1])
            return caught.exception.reason

        self.assertEqual(run(program, nodes=1).results, dict.fromkeys(range(4), "misuse"))

    def test_so_it_does_after_a_foreign_thread_has_come_and_gone(self):
        def program():
            job = relay.Job.join()
            first, second = relay.Conveyor(job, np.int64), relay.Conveyor(job, np.int64)
            signal.alarm(60)
            has_come = threading.Event()
            import _thread
            _thread.start_new_thread(lambda: threading.current_thread() and has_come.set(), ())
            has_come.wait()
            with raises(relay.JobFailed, "waits for rank 1 in an epoch of conveyor 0") as caught:
                with first.stream([(1, [1])]) as arrivals:
                    for _ in arrivals:
                        break
                    second.exchange(0, [1])
            return caught.exception.reason

        self.assertEqual(run(program, nodes=1).results, dict.fromkeys(range(4), "misuse"))

    def test_so_it_does_on_several_nodes_with_items_that_nobody_pulls(self):
        def program():
            job = relay.Job.join()
            first, second = relay.Conveyor(job, np.int64), relay.Conveyor(job, np.int64)
            signal.alarm(60)
            with raises(relay.JobFailed, "waits for rank 1 in an epoch of conveyor 0") as caught:
                with first.stream([(1, np.arange(5_000_000))]) as arrivals:
                    for _ in arrivals:
                        break
                    second.exchange(0, [1])
            return caught.exception.reason

        self.assertEqual(run(program, nodes=2).results, dict.fromkeys(range(4), "misuse"))

    def test_an_abort_carries_its_message_to_all(self):
        def program():
            job = relay.Job.join()
            conveyor = relay.Conveyor(job, np.int64)
            if job.rank == 2:
                job.abort("the input is damaged")
            with raises(relay.JobFailed, "the input is damaged") as caught:
                conveyor.exchange(0, [1])
            return caught.exception.reason

        outcome = run(program)
        self.assertEqual(outcome.results, dict.fromkeys(range(4), "aborted"))
        self.assertEqual(outcome.status, 1)

    def test_a_pipe_does_not_hide_an_exception_between_epochs(self):
        def program():
            relay.Conveyor(relay.Job.join(), np.int64).exchange(0, [1])
            raise ValueError("planted")

        outcome = run(program, flags=["sh", "-c", '"$@" | cat', "sh"])
        self.assertEqual((outcome.results, outcome.status), ({}, 1))

    def test_a_job_that_never_forms_names_who_is_missing(self):
        def program():
            if launch_rank == 1:
                raise RuntimeError("planted")
            with raises(relay.StartupError, "rank 1") as caught:
                relay.Job.join()
            return caught.exception.missing

        self.assertEqual(run(program, processes=2, nodes=1).results, {0: [1]})


if __name__ == "__main__":
    unittest.main()
