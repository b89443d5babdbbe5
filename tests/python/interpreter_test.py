"""Relay gets on with the interpreter: its threads, its signals and its forks."""

import unittest

from harness import run, run_cleanly


class Threads(unittest.TestCase):
    def test_threads_push_to_one_conveyor_while_another_pulls_and_advances(self):
        def program():
            job = relay.Job.join()
            conveyor = relay.Conveyor(job, np.int64, max_nap=0.001)

            def push_all():
                items = np.arange(1_000_000)
                targets = items % job.size
                pushed = 0
                while pushed < len(items):
                    pushed += conveyor.push(targets[pushed:], items[pushed:])

            conveyor.begin()
            pushers = [threading.Thread(target=push_all) for _ in range(3)]
            for pusher in pushers:
                pusher.start()
            total = 0
            while conveyor.advance(not any(pusher.is_alive() for pusher in pushers)):
                total += int(conveyor.pull().items.sum())
            return total

        self.assertEqual(run_cleanly(program, processes=2),
                         [6 * sum(range(rank, 1_000_000, 2)) for rank in range(2)])

    def test_two_threads_run_epochs_that_other_processes_run_in_another_order(self):
        def program():
            job = relay.Job.join()
            conveyors = [relay.Conveyor(job, np.int64) for _ in range(2)]
            counts = []

            def exchange(conveyor):
                counts.append(len(conveyor.exchange(1 - job.rank, np.arange(500_000)).items))

            threads = [threading.Thread(target=exchange, args=[each]) for each in conveyors]
            for thread in threads if job.rank == 0 else reversed(threads):
                thread.start()
                thread.join(0.2 if job.rank == 0 else None)
            for thread in threads:
                thread.join()
            return counts

        self.assertEqual(run_cleanly(program, processes=2), [[500_000, 500_000]] * 2)

    def test_a_daemon_thread_inside_a_call_does_not_spoil_the_exit(self):
        def program(has_failed):
            job = relay.Job.join()
            if has_failed:
                job.abort("so that each call raises")
                job, old = job.regroup(), job
            else:
                old = job

            class Slow:
                """Keeps the interpreter ending for long enough that the threads want the GIL."""

                def __del__(self, sleep=time.sleep):
                    sleep(0.3)

            def watch():
                while True:
                    old.failure

            sys.modules["slow"] = Slow()
            for _ in range(3):
                threading.Thread(target=watch, daemon=True).start()
            time.sleep(0.1)

        for has_failed in False, True:
            run_cleanly(program, has_failed, processes=2, nodes=1)


class Signals(unittest.TestCase):
    def test_ctrl_c_interrupts_every_call_that_waits(self):
        """The signal comes from a Python thread, so the call must also have released the GIL."""
        def program(call):
            signal.signal(signal.SIGINT, signal.default_int_handler)
            if call != "join":
                job = relay.Job.join()
                conveyor = relay.Conveyor(job, np.int64)
                updates = relay.Updates(job)
                array = relay.Array(updates, 2)
            # A constructor waits only for the lower ranks.
            if launch_rank == 0:
                return wait_for("interrupted")
            calls = {"join": relay.Job.join,
                     "Conveyor": lambda: relay.Conveyor(job, np.int64),
                     "exchange": lambda: conveyor.exchange(0, [1]),
                     "Array": lambda: relay.Array(updates, 2, label="second"),
                     "add": lambda: array.add(np.zeros(5_000_000, int)),
                     "finish": lambda: updates.finish(),
                     "regroup": lambda: job.regroup()}
            with raises(KeyboardInterrupt, ""):
                threading.Timer(0.3, os.kill, [os.getpid(), signal.SIGINT]).start()
                calls[call]()
            announce("interrupted")
            return "interrupted"

        for call in ["join", "Conveyor", "exchange", "Array", "add", "finish", "regroup"]:
            with self.subTest(call):
                outcome = run(program, call, processes=2, nodes=1)
                self.assertEqual(outcome.results.get(1), "interrupted")
                self.assertNotIn("died of signal", outcome.stderr)

    def test_a_script_that_is_interrupted_in_a_wait_exits_and_is_named_lost(self):
        def program():
            signal.signal(signal.SIGINT, signal.default_int_handler)
            job = relay.Job.join()
            updates = relay.Updates(job)
            relay.Array(updates, 2)
            if job.rank == 0:
                threading.Timer(0.3, os.kill, [os.getpid(), signal.SIGINT]).start()
                updates.finish()
            while job.failure is None:
                time.sleep(0.01)
            return job.failure.lost

        outcome = run(program, processes=2, nodes=1)
        self.assertEqual(outcome.results, {1: [0]})
        self.assertIn("KeyboardInterrupt", outcome.stderr)


class Leaving(unittest.TestCase):
    def test_jobs_that_have_been_left_keep_no_descriptors(self):
        def program():
            def take_part():
                job = relay.Job.join()
                conveyor = relay.Conveyor(job, np.int64)
                job.run_with_recovery(lambda _: conveyor.exchange(0, [1]))
                job.leave()

            # Without a launcher, each is a job of one.
            for name in [name for name in os.environ if name.startswith("RELAY_")]:
                del os.environ[name]
            os.environ["RELAY_LAUNCHER"] = "none"
            take_part()
            before = len(os.listdir("/proc/self/fd"))
            for _ in range(30):
                take_part()
            return len(os.listdir("/proc/self/fd")) - before

        self.assertLess(run(program, processes=1, nodes=1).results[0], 30)


class Forks(unittest.TestCase):
    def test_a_forked_child_is_refused_and_its_exit_disturbs_nobody(self):
        def program():
            job = relay.Job.join()
            conveyor = relay.Conveyor(job, np.int64)
            if os.fork() == 0:
                raises(relay.MisuseError, "forked", conveyor.begin)
                raises(relay.MisuseError, "forked", job.leave)
                sys.exit(7)
            child_status = os.waitstatus_to_exitcode(os.wait()[1])
            return child_status, conveyor.exchange(1 - job.rank, [job.rank]).items.tolist()

        self.assertEqual(run_cleanly(program, processes=2), [[7, [1]], [7, [0]]])


if __name__ == "__main__":
    unittest.main()
