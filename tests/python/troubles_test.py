"""A script that is interrupted, exits, lacks memory or hangs costs the job only its own process."""

import unittest

from harness import run

# The functions below run from their source, with the names of harness.PRELUDE.
# flake8: noqa: F821


def meet_trouble(call, trouble):
    """Rank 2 meets it once two phases are committed."""
    signal.signal(signal.SIGINT, signal.default_int_handler)
    checkpoints = relay.Checkpoints()

    def start_a_thread():
        import threading
        threading.stack_size(1 << 60)
        try:
            threading.Thread().start()
        finally:
            threading.stack_size(0)

    def open_a_file():
        import errno
        raise OSError(errno.EMFILE, os.strerror(errno.EMFILE))

    strike = {"Ctrl-C": lambda: signal.raise_signal(signal.SIGINT), "exit": lambda: sys.exit(3),
              "memory": lambda: np.empty(1 << 60, np.uint8), "threads": start_a_thread,
              "descriptors": open_a_file}[trouble]

    def attempt(job):
        updates = relay.Updates(job)
        counts = relay.Array(updates, 1)
        conveyor = relay.Conveyor(job, np.int64)
        state = relay.State(checkpoints, updates)

        def make(number, _slice, add):
            add(0)
            if number == launch_rank == 2:
                strike()
            add(0)

        if call == "run_resumable":
            state.run_resumable(counts, 6, make, rounds=3)
        for number in () if call == "run_resumable" else state.phases(3):
            try:
                with conveyor.stream([(job.rank, range(job.rank, 6, job.size))]) as arrivals:
                    for items, _ in arrivals:
                        for item in items:
                            make(number, item, counts.add)
            finally:
                if call == "stream and another":
                    conveyor.statistics()
        return counts.local.tolist(), job.size

    return relay.Job.join().run_with_recovery(attempt)


def catch_trouble(call, aborts):
    """Rank 2 lacks memory within an epoch, catches that, and makes one more call."""
    checkpoints = relay.Checkpoints()

    def work(*_):
        np.empty(1 << 60 if launch_rank == 2 else 1, np.uint8)

    def attempt(job):
        updates = relay.Updates(job)
        counts = relay.Array(updates, 1)
        conveyor = relay.Conveyor(job, np.int64)
        state = relay.State(checkpoints, updates)

        def arrivals():
            with conveyor.stream([(job.rank, [1])]) as stream:
                yield from map(work, stream) if call == "stream" else stream

        if call == "run_resumable":
            state.run_resumable(counts, 3, work, rounds=1)
        for _ in () if call == "run_resumable" else state.phases(1):
            if call == "add":
                work(counts.add(0))
            elif call == "advance":
                work(conveyor.begin())
                while conveyor.advance(True):
                    pass
            else:
                for _ in arrivals():
                    work()
        return "done"

    job = relay.Job.join()
    try:
        return job.run_with_recovery(attempt)
    except relay.JobFailed:
        return "failed"
    except MemoryError:
        pass
    if aborts:
        job.abort("no memory")
    sys.exit(str(job.failure))


def hide_trouble(call, follows_an_error=False):
    """Rank 2 lacks memory after a commit, and catches that before any of Relay's code sees it."""
    checkpoints = relay.Checkpoints()

    def lacks_memory(number):
        try:
            np.empty(1 << 60 if (launch_rank, number) == (2, 1) else 1, np.uint8)
        except MemoryError:
            return True
        return False

    def attempt(job):
        if follows_an_error:
            raises(ValueError, "", job.run_with_recovery, lambda _job: int("one"))
        updates = relay.Updates(job)
        counts = relay.Array(updates, 1)
        conveyor = relay.Conveyor(job, np.int64)
        for number in relay.State(checkpoints, updates).phases(2):
            assert number > 0 or job.generation == 0
            if call == "advance":
                conveyor.begin()
                if lacks_memory(number):
                    return None
                while conveyor.advance(True):
                    pass
            if call == "stream":
                with conveyor.stream([(job.rank, [1])]) as arrivals:
                    if any(lacks_memory(number) for _ in arrivals):
                        return None
            counts.add(0, 6 // job.size)
            if lacks_memory(number):
                return None
        return counts.local.tolist()

    try:
        return relay.Job.join().run_with_recovery(attempt)
    except relay.MisuseError as error:
        return str(error)


def give_up_and_wait(call, next_step):
    """Rank 2 takes its next step only when the others have come out of the epoch."""
    signal.alarm(60)

    def attempt(job):
        conveyor = relay.Conveyor(job, np.int64)
        if launch_rank != 2:
            try:
                return len(conveyor.exchange(0, [1]).items)
            finally:
                announce(f"out {launch_rank}")
        if call == "stream":
            with conveyor.stream([(2, [1])]) as arrivals:
                next(arrivals)
        else:
            conveyor.begin()
            del conveyor
        wait_for("out 0")
        wait_for("out 1")
        if next_step == "abort":
            job.abort("enough")
        return sys.exit() if next_step != "return" else None

    try:
        return relay.Job.join().run_with_recovery(attempt)
    except relay.Error as error:
        return type(error).__name__


def make_slices(trouble):
    """Three processes have a slice each, which in the first generation does not end by itself."""
    checkpoints = relay.Checkpoints()
    signal.alarm(60)

    def attempt(job):
        updates = relay.Updates(job)
        counts = relay.Array(updates, 1)
        state = relay.State(checkpoints, updates)
        is_first = job.generation == 0
        announce("began" if is_first else "regrouped")

        def make(_round, _slice, add):
            announce(f"making {launch_rank}")
            if launch_rank == 2:
                wait_for("regrouped" if trouble == "hang" else "making 0")
                wait_for("making 1")
                os.kill(os.getpid(), signal.SIGKILL)
            for _ in range(2000):
                add(0)
                time.sleep(0.1 if is_first and trouble == "crash" else 0)

        state.run_resumable(counts, 3, make, rounds=1)
        return counts.local.tolist()

    return relay.Job.join().run_with_recovery(attempt)


class Troubles(unittest.TestCase):
    def test_the_others_finish_with_their_commits(self):
        for call in ("run_resumable", "stream", "stream and another"):
            for trouble in ("Ctrl-C", "exit", "memory", "threads", "descriptors"):
                with self.subTest(call=call, trouble=trouble):
                    outcome = run(meet_trouble, call, trouble, processes=3, nodes=3)
                    self.assertEqual(outcome.results, {0: [[36], 2], 1: [[], 2]})

    def test_a_further_call_does_not_end_the_job(self):
        for call in ("run_resumable", "stream", "generator", "add", "advance"):
            with self.subTest(call):
                outcome = run(catch_trouble, call, False, processes=3, nodes=3)
                self.assertEqual(outcome.results, {0: "done", 1: "done"})

    def test_unless_that_call_is_abort(self):
        for call in ("run_resumable", "stream", "add"):
            with self.subTest(call):
                outcome = run(catch_trouble, call, True, processes=3, nodes=3)
                self.assertEqual(outcome.results, {0: "failed", 1: "failed"})

    def test_nor_does_a_trouble_that_only_the_script_has_seen(self):
        for call in ("advance", "stream", "add"):
            with self.subTest(call):
                results = run(hide_trouble, call, processes=3, nodes=3).results
                self.assertEqual((results.get(0), results.get(1)), ([12], []))
                self.assertRegex(results[2], "rank 2 .* epoch.* has left the job")

    def test_even_after_an_error_has_left_an_earlier_recovery(self):
        for call in ("advance", "stream", "add"):
            with self.subTest(call):
                results = run(hide_trouble, call, True, processes=3, nodes=3).results
                self.assertEqual((results.get(0), results.get(1)), ([12], []))

    def test_a_trouble_that_the_script_has_got_over_hides_no_later_misuse(self):
        def program():
            job = relay.Job.join()
            raises(MemoryError, "", job.run_with_recovery, lambda _job: np.empty(1 << 60, np.uint8))
            conveyor = relay.Conveyor(job, np.int64)
            with contextlib.suppress(ValueError, relay.JobFailed):
                with conveyor.stream([(2, [1])]) as arrivals:
                    for _ in arrivals:
                        raise ValueError
            while job.failure is None:
                time.sleep(0.01)
            return job.failure.reason

        self.assertEqual(run(program, processes=3).results, dict.fromkeys(range(3), "misuse"))

    def test_the_others_do_not_wait_in_an_epoch_that_was_given_up(self):
        for call, next_step, results in (("stream", "exit", {0: 2, 1: 0}),
                                         ("advance", "return", {0: 2, 1: 0, 2: "MisuseError"}),
                                         ("stream", "abort", {0: "JobFailed", 1: "JobFailed"})):
            with self.subTest(next_step):
                outcome = run(give_up_and_wait, call, next_step, processes=3, nodes=3)
                self.assertEqual(outcome.results, results)

    def test_a_script_that_ends_of_a_lack_is_replaced_but_not_one_with_a_mistake(self):
        def program(error, makes_another_call):
            checkpoints = relay.Checkpoints()

            def attempt(job):
                updates = relay.Updates(job)
                counts = relay.Array(updates, 1)
                for phase in relay.State(checkpoints, updates).phases(2):
                    counts.add(0)
                    if (job.generation, job.rank, phase) == (0, 2, 1):
                        raise MemoryError if error == "lack" else ValueError
                return job.size

            job = relay.Job.join()
            try:
                return job.run_with_recovery(attempt, replacement_wait=60 * (error == "lack"))
            except MemoryError:
                if not makes_another_call:
                    raise
            sys.exit(str(job.failure))

        for error, calls, size in ("lack", False, 3), ("lack", True, 3), ("mistake", False, 2):
            with self.subTest(error=error, calls=calls):
                outcome = run(program, error, calls, processes=3, nodes=3, flags=["--restart"])
                self.assertEqual(outcome.results, dict.fromkeys(range(size), size))
                self.assertEqual("restarting rank 2" in outcome.stderr, size == 3)

    def test_serving_without_containers_opens_no_epoch(self):
        def program():
            def attempt(job):
                relay.Updates(job).begin_and_serve()
                return int(relay.Collectives(job).all_reduce(1, "add"))

            return relay.Job.join().run_with_recovery(attempt)

        self.assertEqual(run(program, processes=2).results, {0: 2, 1: 2})

    def test_nor_does_serving_between_phases(self):
        def program():
            job = relay.Job.join()
            updates = relay.Updates(job)
            relay.Array(updates, 2).add(0)
            updates.finish()
            updates.serve()
            del updates
            return relay.Collectives(job).all_reduce(1)

        self.assertEqual(run(program, processes=2).results, {0: 2, 1: 2})

    def test_abort_ends_the_wait_of_another_thread(self):
        def program(regroups):
            signal.alarm(60)
            first = relay.Job.join()
            job = first.regroup() if regroups else first
            updates = relay.Updates(job)
            counts = relay.Array(updates, 2)

            # Nothing but finish() can apply that update.
            def abort(local):
                while local[0] == 0:
                    time.sleep(0.01)
                first.abort("the watchdog has had enough")

            with raises(relay.JobFailed, "watchdog") as caught:
                if job.rank == 0:
                    threading.Thread(target=abort, args=[counts.local]).start()
                    updates.finish()
                counts.add(0)
                while True:
                    updates.serve()
            return caught.exception.reason

        for regroups in (False, True):
            self.assertEqual(run(program, regroups, processes=2).results,
                             {0: "aborted", 1: "aborted"})

    def test_an_error_that_leaves_a_loop_of_the_script_s_own_fails_the_job(self):
        def program(aborts):
            checkpoints = relay.Checkpoints()

            def attempt(job):
                relay.State(checkpoints, relay.Updates(job)).restore()
                conveyor = relay.Conveyor(job, np.int64)
                conveyor.begin()
                while conveyor.advance(job.rank != 2):
                    if job.rank == 2:
                        raise ValueError

            job = relay.Job.join()
            with contextlib.suppress(ValueError, relay.JobFailed):
                return job.run_with_recovery(attempt)
            if aborts and job.rank == 2:
                job.abort("bad data")
            while job.failure is None:
                time.sleep(0.01)
            return job.failure.reason

        for aborts, reason in ((False, "misuse"), (True, "aborted")):
            with self.subTest(reason):
                outcome = run(program, aborts, processes=3, nodes=3)
                self.assertEqual(outcome.results, dict.fromkeys(range(3), reason))

    def test_an_unused_spare_ends_without_a_traceback(self):
        def program():
            log = folder / "log"
            log.touch()
            if launch_rank == 2:
                os.environ["RELAY_LOG"] = "info"
                sys.stderr = os.fdopen(os.dup(2), "w", buffering=1)
                os.dup2(os.open(log, os.O_WRONLY), 2)
            job = relay.Job.join()
            while "waits for a regroup" not in log.read_text():
                time.sleep(0.01)
            return job.size

        outcome = run(program, processes=2, nodes=1, flags=["--spares", "1"])
        self.assertEqual((outcome.status, outcome.results), (0, {0: 2, 1: 2}))
        self.assertNotIn("Traceback", outcome.stderr)

    def test_add_ends_its_slice_after_a_failure(self):
        self.assertEqual(run(make_slices, "crash", processes=3, nodes=3).results,
                         {0: [6000], 1: []})

    def test_the_pause_limit_names_a_process_that_hangs_in_a_slice(self):
        outcome = run(make_slices, "hang", processes=3, nodes=3, flags=["--pause-limit", "5"])
        self.assertEqual(outcome.results, {0: [6000], 1: []})
        self.assertRegex(outcome.stderr, "lost rank 2.*pause limit")

    def test_ctrl_c_ends_a_wait_under_recovery(self):
        def program():
            signal.signal(signal.SIGINT, signal.default_int_handler)
            signal.alarm(60)

            def attempt(job):
                updates = relay.Updates(job)
                counts = relay.Array(updates, 2)
                if job.rank == 1:
                    counts.add(0)
                    while not (folder / "interrupted").exists():
                        updates.serve()
                    sys.exit()

                # Nothing but finish() can apply that update.
                def interrupt():
                    while local[0] == 0:
                        time.sleep(0.01)
                    os.kill(os.getpid(), signal.SIGINT)

                local = counts.local
                threading.Thread(target=interrupt).start()
                updates.finish()

            raises(KeyboardInterrupt, "", relay.Job.join().run_with_recovery, attempt)
            announce("interrupted")
            return "interrupted"

        self.assertEqual(run(program, processes=2).results.get(0), "interrupted")

    def test_a_forked_child_may_exit_inside_a_phase(self):
        def program():
            def attempt(_job):
                if os.fork() == 0:
                    sys.exit(7)
                return os.waitstatus_to_exitcode(os.wait()[1])

            return relay.Job.join().run_with_recovery(attempt)

        self.assertEqual(run(program, processes=2).results, {0: 7, 1: 7})


if __name__ == "__main__":
    unittest.main()
