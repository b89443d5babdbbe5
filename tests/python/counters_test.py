"""Arrays and hash maps add up what every process sends them."""

import os
import shutil
import subprocess
import unittest

from harness import run, run_alone, run_cleanly


def make_in_different_orders():
    job = relay.Job.join()
    updates = relay.Updates(job)
    names = ["ones", "hundreds"][::-1 if job.rank else 1]
    arrays = {name: relay.Array(updates, 2, label=name) for name in names}
    try:
        arrays["ones"].add([0, 1])
        arrays["hundreds"].add([0, 1], 100)
        updates.finish()
    except relay.JobFailed as failure:
        return failure.reason
    return int(arrays["ones"].local[0])


class LikeCounters(unittest.TestCase):
    def test_with_labels_they_cannot_be_swapped(self):
        self.assertEqual(run(make_in_different_orders, processes=2).results,
                         {0: "misuse", 1: "misuse"})

    def test_without_labels_the_second_is_refused(self):
        def program():
            updates = relay.Updates(relay.Job.join())
            first = relay.Array(updates, 2)
            with raises(relay.MisuseError, 'label="name"'):
                relay.Array(updates, 2)
            first.add([0, 1])
            updates.finish()
            return int(first.local[0])

        self.assertEqual(run_cleanly(program, processes=2, nodes=1), [2, 2])


class BesideAConveyor(unittest.TestCase):
    """A deadlock is found after about 7 s, so those who must not be taken for one wait 10 s."""

    def test_a_conveyor_may_be_made_after_updates_that_only_one_process_makes(self):
        def program():
            job = relay.Job.join()
            updates = relay.Updates(job)
            counts = relay.Array(updates, 2)
            if job.rank == 0:
                counts.add(np.ones(5_000_000, int))
            relay.Conveyor(job, np.int64)
            updates.finish()
            return int(counts.local[0])

        self.assertEqual(run_cleanly(program, processes=2, nodes=1), [0, 5_000_000])

    def test_a_stream_may_feed_counters(self):
        def program():
            job = relay.Job.join()
            updates = relay.Updates(job)
            counts = relay.Array(updates, 1000)
            keys = np.arange(1_000_000)
            targets = np.maximum(keys % (job.size + 1) - 1, 0)  # Rank 0 gets two shares.
            with relay.Conveyor(job, np.int64).stream([(targets, keys)] * 5) as arrivals:
                for items, _ in arrivals:
                    counts.add(items % 1000)
            updates.finish()
            return np.unique(counts.local).tolist()

        self.assertEqual(run_cleanly(program, processes=3, nodes=1), [[15_000]] * 3)

    def test_an_extra_container_before_an_epoch_is_misuse(self):
        def program():
            job = relay.Job.join()
            updates = relay.Updates(job)
            relay.Array(updates, 2)
            conveyor = relay.Conveyor(job, np.int64)
            if job.rank == 1:
                relay.Array(updates, 2, label="extra")
            with raises(relay.JobFailed, "wait for each other") as caught:
                conveyor.exchange(0, [1])
            return caught.exception.reason

        self.assertEqual(run(program).results, dict.fromkeys(range(4), "misuse"))

    def test_a_finish_inside_an_epoch_that_the_others_await_is_misuse(self):
        def program():
            job = relay.Job.join()
            updates = relay.Updates(job)
            relay.Array(updates, 2)
            conveyor = relay.Conveyor(job, np.int64)
            with raises(relay.JobFailed, "waits for rank 2 in an epoch of conveyor 1") as caught:
                if job.rank == 2:
                    conveyor.begin()
                    updates.finish()
                conveyor.exchange(0, [1])
            return caught.exception.reason

        self.assertEqual(run(program).results, dict.fromkeys(range(4), "misuse"))

    def test_an_epoch_of_an_extra_conveyor_is_misuse(self):
        """With a node to itself, rank 0 waits for nobody in the constructor."""
        def program():
            job = relay.Job.join()
            conveyors = [relay.Conveyor(job, np.int64) for _ in range(2 if job.rank == 0 else 1)]
            with raises(relay.JobFailed, "in an epoch of conveyor") as caught:
                conveyors[-1].exchange(0, [1])
            return caught.exception.reason

        self.assertEqual(run(program, nodes=4).results, dict.fromkeys(range(4), "misuse"))

    def test_a_thread_in_an_epoch_does_not_speak_for_one_that_is_slow(self):
        def program():
            job = relay.Job.join(timeout=3)
            updates = relay.Updates(job)
            relay.Array(updates, 2)
            thread = threading.Thread(target=relay.Conveyor(job, np.int64).exchange, args=(0, [1]))
            if job.rank == 1:
                thread.start()
                time.sleep(10)
            updates.finish()
            thread.join() if job.rank == 1 else thread.run()

        run_cleanly(program, processes=2, nodes=1)

    def test_nor_is_a_thread_overlooked_that_the_module_threading_does_not_know(self):
        def program():
            import _thread
            job = relay.Job.join()
            updates = relay.Updates(job)
            relay.Array(updates, 2)
            conveyor = relay.Conveyor(job, np.int64)
            has_finished = threading.Event()

            def finish_after(seconds):
                time.sleep(seconds)
                updates.finish()
                has_finished.set()

            _thread.start_new_thread(finish_after, (10,)) if job.rank == 0 else finish_after(0)
            conveyor.exchange(0, [1])
            has_finished.wait()

        run_cleanly(program, processes=2, nodes=1)

    def test_nor_a_signal_handler_or_a_thread_of_a_c_library(self):
        def program(caller):
            import ctypes
            job = relay.Job.join()
            updates = relay.Updates(job)
            relay.Array(updates, 2)
            conveyor = relay.Conveyor(job, np.int64)
            finish = ctypes.CFUNCTYPE(None, ctypes.c_void_p)(lambda _: updates.finish())
            libc, thread = ctypes.CDLL(None), ctypes.c_ulong()
            if job.rank == 1:
                updates.finish()
            elif caller == "handler":
                signal.signal(signal.SIGALRM, lambda *_: updates.finish())
                signal.alarm(10)
            else:
                # As the thread ends, the first destructor sleeps in C, and the second calls back.
                keys = ctypes.c_uint(), ctypes.c_uint()
                for key, destructor in zip(keys, (libc.sleep, finish)):
                    libc.pthread_key_create(ctypes.byref(key), destructor)

                @ctypes.CFUNCTYPE(None, ctypes.c_void_p)
                def start(_):
                    for key in keys:
                        libc.pthread_setspecific(key, ctypes.c_void_p(10))

                libc.pthread_create(ctypes.byref(thread), None, start, None)
            conveyor.exchange(0, [1])
            if thread:
                libc.pthread_join(thread, None)

        for caller in "handler", "thread":
            run_cleanly(program, caller, processes=2, nodes=1)

    def test_a_deadlock_is_found_despite_handlers_in_c_and_a_thread_that_has_ended(self):
        def program():
            import _thread
            import faulthandler
            with contextlib.suppress(ImportError):
                import readline
            faulthandler.register(signal.SIGUSR1)
            # `threading` counts a thread that has asked for itself, even after its end.
            _thread.start_new_thread(threading.current_thread, ())
            signal.alarm(40)
            job = relay.Job.join()
            updates = relay.Updates(job)
            relay.Array(updates, 2)
            conveyor = relay.Conveyor(job, np.int64)
            with raises(relay.JobFailed, "wait for each other") as caught:
                updates.finish() if job.rank == 0 else conveyor.exchange(0, [1])
            return caught.exception.reason

        self.assertEqual(run(program, processes=2, nodes=1).results, {0: "misuse", 1: "misuse"})

    def test_a_wait_swallows_no_exception_of_a_signal_handler(self):
        """A handler can run at any call. This raises at each in turn, as it would."""
        def program():
            conveyor = relay.Conveyor(relay.Job.join(), np.int64)
            conveyor.begin()
            nothing = conveyor._batch(0, np.empty(0, np.int64))
            room = relay.conveyor._room_for(1, np.int64)

            class Still:
                drive = staticmethod(lambda *_: Still)
                next, pulled, is_working = 0, 0, True

            def raise_at_call(frame, event, _):
                if event == "c_call" and next(calls) == place:
                    raised.append(place)
                    raise TimeoutError

            native, conveyor._native = conveyor._native, Still
            raised, caught = [], []
            for place in range(300):
                calls = iter(range(1 << 30))
                conveyor._stood_still = True
                try:
                    sys.setprofile(raise_at_call)
                    list(conveyor._drive(nothing, 0, room, None))
                    sys.setprofile(None)
                except TimeoutError:
                    caught.append(place)
            while native.advance(True):
                pass
            return raised, caught

        raised, caught = run_alone(program)
        self.assertTrue(raised)
        self.assertEqual(caught, raised)

    def test_the_look_for_threads_may_meet_a_garbage_collection(self):
        def program():
            conveyor = relay.Conveyor(relay.Job.join(), np.int64)
            signal.alarm(60)
            kept = []
            for count in np.random.default_rng(1).integers(8, size=20_000):
                cycle = [threading.local()]
                cycle.append(cycle)
                kept.append([[] for _ in range(count)])
                conveyor.exchange(0, [1])

        run_cleanly(program, processes=1, nodes=1)


def has_scratch_disk():
    def can_spare_room(folder):
        kind = subprocess.run(["stat", "-f", "-c", "%T", folder], capture_output=True, text=True)
        if kind.stdout.strip() in ("", "tmpfs", "ramfs"):
            return False
        disk = shutil.disk_usage(folder)
        return disk.free > disk.used + (1 << 30)

    folders = [os.environ["TMPDIR"]] if os.environ.get("TMPDIR") else ["/tmp", "/var/tmp"]
    return any(map(can_spare_room, folders))


@unittest.skipUnless(has_scratch_disk(), "no disk has room for scratch files")
class SetAside(unittest.TestCase):
    """The counters are floats, since integers would be added up past the allowance."""

    def test_a_target_in_an_epoch_takes_little_memory(self):
        def program():
            import resource
            job = relay.Job.join()
            updates = relay.Updates(job)
            counts = relay.Array(updates, 2, float)
            conveyor = relay.Conveyor(job, np.int64)
            before = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
            if job.rank == 0:
                counts.add(np.ones(5_000_000, int))
            conveyor.begin()
            while conveyor.advance(True):
                pass
            updates.finish()
            grown_kib = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss - before
            return int(counts.local[0]), grown_kib >> 10

        count, grown_mib = run_cleanly(program, processes=2, nodes=1)[1]
        self.assertEqual(count, 5_000_000)
        self.assertLess(grown_mib, 40)

    def test_a_target_that_polls_holds_its_sender_back_though_it_has_a_disk(self):
        def program():
            import glob
            job = relay.Job.join()
            updates = relay.Updates(job)
            counts = relay.Array(updates, 2, float)
            conveyor = relay.Conveyor(job, np.int64)
            start = time.monotonic()
            conveyor.begin()
            if job.rank == 0:
                counts.add(np.ones(3_000_000, int))
            while job.rank == 1 and time.monotonic() < start + 6:
                conveyor.advance(False)
            filed = sum(os.stat(path).st_size for path in glob.glob("/proc/self/fd/*")
                        if "relay-scratch-" in os.path.realpath(path))
            allowed_mib = 8 + (time.monotonic() - start) / 2
            updates.finish()
            while conveyor.advance(True):
                pass
            return filed >> 20, allowed_mib

        self.assertLessEqual(*run_cleanly(program, processes=2, nodes=1)[1])

    def test_a_child_does_not_keep_the_file_and_damage_is_not_blamed_on_a_handler(self):
        def program():
            import glob

            def scratch_files():
                return [path for path in glob.glob("/proc/self/fd/*")
                        if "relay-scratch-" in os.path.realpath(path)]

            job = relay.Job.join()
            updates = relay.Updates(job)
            counts = relay.Array(updates, 2, float)
            conveyor = relay.Conveyor(job, np.int64)
            if job.rank == 0:
                counts.add(np.ones(2_000_000, int))
            conveyor.exchange(0, [1])
            kept_by_child = 0
            if job.rank == 1:
                if (child := os.fork()) == 0:
                    os._exit(len(scratch_files()))
                kept_by_child = os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])
                os.truncate(scratch_files()[0], 1000)
            with raises(relay.JobFailed, "rank 1 .* lost updates that it had set aside"):
                updates.finish()
            return kept_by_child

        self.assertEqual(run(program, processes=2, nodes=1).results, {0: 0, 1: 0})


class Mismatches(unittest.TestCase):
    """The alarm ends a process that hangs."""

    def test_scripts_that_wait_for_each_other_in_add_are_misuse(self):
        def program():
            signal.alarm(100)
            job = relay.Job.join()
            arrays = [relay.Array(relay.Updates(job), 1 << 22) for _ in range(2)]
            with raises(relay.JobFailed, "wait") as caught:
                while True:
                    arrays[job.rank].add(np.arange(1 << 22))
            return caught.exception.reason

        self.assertEqual(run(program, processes=2).results, {0: "misuse", 1: "misuse"})

    def test_a_first_container_in_only_one_process_is_misuse(self):
        """See journal/bugs/56-extra-container.md."""
        def program():
            job = relay.Job.join()
            updates = relay.Updates(job)
            signal.alarm(10)
            try:
                if job.rank == 0:
                    relay.Array(updates, 2, label="extra")
                updates.finish()
            except relay.JobFailed as failure:
                return failure.reason
            wait_for("nothing")

        self.assertEqual(run(program, processes=2, nodes=1).results.get(0), "misuse")


class Counters(unittest.TestCase):
    def test_an_array_of_each_dtype_matches_a_serial_count(self):
        def program():
            job = relay.Job.join()
            updates = relay.Updates(job)
            arrays = [relay.Array(updates, 1001, dtype) for dtype in "i4 u4 i8 u8 f4 f8".split()]

            def batch_of(sender):
                generator = np.random.default_rng(sender)
                return generator.integers(1001, size=200_000), generator.integers(9, size=200_000)

            for array in arrays[::1 if job.rank % 2 else -1]:
                array.add(*batch_of(job.rank))
            updates.finish()
            expected = sum(np.bincount(*batch_of(sender)) for sender in range(job.size))
            for array in arrays:
                assert array.local.dtype == array.dtype
                assert np.array_equal(array.local, expected[array.local_indices]), array.dtype
                assert (array.owners(array.local_indices) == job.rank).all()
                assert array.statistics().pushed == 200_000

        run_cleanly(program)

    def test_a_hash_map_counts_each_key_at_its_owner_over_two_phases(self):
        def program():
            job = relay.Job.join()
            updates = relay.Updates(job)
            counts = relay.HashMap(updates)
            assert len(counts.local_entries().keys) == 0
            records = np.zeros(50_000, [("flag", "u1"), ("key", "u8")])
            records["key"] = np.arange(len(records), dtype=np.uint64) << np.uint64(48)
            counts.add(records["key"])
            updates.finish()
            counts.add(records["key"][::-1], -3)
            updates.finish()
            keys, values = counts.local_entries()
            assert (values == -2 * job.size).all()
            mine = records["key"][counts.owners(records["key"]) == job.rank]
            assert np.array_equal(np.sort(keys), mine)
            return len(keys)

        self.assertEqual(sum(run_cleanly(program)), 50_000)

    def test_counts_in_a_large_hash_map_wait_within_the_cap(self):
        def program():
            updates = relay.Updates(relay.Job.join())
            keys = np.arange(1_200_000, dtype=np.uint64)
            peaks = []
            for label, cap in enumerate((None, 0)):
                counts = relay.HashMap(updates, label=label, buffer_bytes=cap)
                counts.add(np.tile(keys, 3))
                updates.finish()
                found, values = counts.local_entries()
                assert np.array_equal(np.sort(found), keys) and (values == 3).all()
                peaks.append(counts.peak_buffer_bytes())
            return peaks

        free, capped = run_cleanly(program, processes=1, nodes=1)[0]
        self.assertTrue(0 < free <= 16 << 20, free)
        self.assertEqual(capped, 0)

    def test_others_add_up_the_counts_of_a_hot_owner(self):
        def program():
            job = relay.Job.join()
            updates = relay.Updates(job)
            counts = relay.HashMap(updates)
            keys = np.arange(5000, dtype=np.uint64)
            hot = keys[counts.owners(keys) == 0]
            counts.add(np.tile(hot, 4000))
            updates.finish()
            values = counts.local_entries()[1]
            assert list(values) == [5 * 4000] * (len(hot) if job.rank == 0 else 0)
            return counts.peak_buffer_bytes()

        self.assertTrue(any(run_cleanly(program, processes=5, nodes=1)[1:]))

    def test_keys_and_amounts_that_are_counters_are_read_as_they_were(self):
        def program():
            updates = relay.Updates(relay.Job.join())
            size = 2_000_000
            amounts, keys, counts = (relay.Array(updates, size, label=name) for name in "akc")
            backwards = np.arange(size)[::-1]
            amounts.local[:] = 1
            amounts.add(backwards, amounts.local)
            updates.finish()
            keys.local[:] = backwards
            keys.add(keys.local, -1)
            updates.finish()
            # These arrive during the next call, which reads another array than it adds to.
            amounts.add(backwards[:10], 5)
            before = amounts.local.copy()
            counts.add(np.arange(size), amounts.local)
            updates.finish()
            return [bool((amounts.local[:-10] == 2).all()),
                    np.array_equal(keys.local, backwards - 1), np.array_equal(counts.local, before)]

        self.assertEqual(run_alone(program), [True] * 3)

    def test_a_stream_refuses_views_of_counters_however_they_come(self):
        def program():
            job = relay.Job.join()
            forms = [lambda view: [(0, view)], lambda view: [(0, view[::2])],
                     lambda view: [(0, memoryview(view))], lambda view: zip([0], [view]),
                     lambda view: ((0, part) for part in np.array_split(view, 2)),
                     lambda view: [(0, view.view(np.int32))], lambda view: [(view, [1] * 8)],
                     lambda view: [(0, [1]), (0, view)], lambda view: [view.reshape(2, 4)]]
            for form in forms:
                counts = relay.Array(relay.Updates(job), 8)
                with raises(ValueError, r"local\.copy"):
                    with relay.Conveyor(job, np.int64).stream(form(counts.local)) as arrivals:
                        list(arrivals)
                raises(relay.JobFailed, "gave up", counts.updates.finish)
                job = job.regroup()
            counts = relay.Array(relay.Updates(job), 8)
            rows = list(counts.local.reshape(4, 2))
            with raises(TypeError, "one array"):
                with relay.Conveyor(job, (np.int64, 2)).stream([(0, rows)]) as arrivals:
                    list(arrivals)
            return True

        self.assertEqual(run(program, processes=1, nodes=1).results, {0: True})

    def test_a_stream_sends_a_copy_of_counters_that_its_loop_adds_to(self):
        def program():
            job = relay.Job.join()
            updates = relay.Updates(job)
            counts = relay.Array(updates, 2_000_000)
            counts.local[:] = 1
            batches = [(0, part) for part in np.array_split(counts.local.copy(), 4)] * 2
            total = 0
            with relay.Conveyor(job, np.int64).stream(batches) as arrivals:
                for items, _ in arrivals:
                    total += int(items.sum())
                    counts.add(np.arange(0, counts.size, 1000))
                    updates.serve()
            updates.finish()
            return total

        self.assertEqual(run_alone(program), 4_000_000)

    def test_a_part_is_still_until_its_process_begins_the_next_phase(self):
        def program():
            job = relay.Job.join()
            updates = relay.Updates(job)
            counts = relay.Array(updates, 2)
            updates.finish()
            if job.rank == 1:
                counts.add([0])
                updates.serve()
                announce("added")
            else:
                wait_for("added")
                for _ in range(200):
                    updates.serve()
                    time.sleep(0.001)
                raises(relay.MisuseError, r"serve\(\).*begin_and_serve\(\)", updates.progress)
                assert not counts.local.any()
                updates.begin_and_serve()
                while not counts.local.any():
                    updates.serve()
            updates.finish()
            return counts.local.tolist()

        self.assertEqual(run_cleanly(program, processes=2, nodes=1), [[1], [0]])

    def test_reserving_keeps_the_entries_and_refuses_the_impossible(self):
        def program():
            job = relay.Job.join()
            updates = relay.Updates(job)
            counts = relay.HashMap(updates)
            counts.add(np.arange(1000))
            updates.finish()
            counts.reserve(1_000_000)
            try:
                counts.reserve(2**63)
            except MemoryError:
                return len(counts.local_entries().keys)

        self.assertEqual(sum(run_cleanly(program)), 1000)

    def test_counters_that_one_process_drops_still_take_part(self):
        def program():
            job = relay.Job.join()
            updates = relay.Updates(job)
            array = relay.Array(updates, 2)
            local = array.local
            if job.rank == 0:
                del array
            else:
                array.add(0, 5)
            updates.finish()
            del updates
            assert job.failure is None
            return local.tolist()

        self.assertEqual(run_cleanly(program), [[15], [0], [], []])

    def test_a_list_may_hold_integers_with_and_without_the_top_bit(self):
        def program():
            updates = relay.Updates(relay.Job.join())
            counts = relay.HashMap(updates, np.uint64)
            counts.add([1, 2**63 + 1], [2**64 - 1, 2])
            updates.finish()
            return sorted(zip(*(column.tolist() for column in counts.local_entries())))

        self.assertEqual(run_alone(program), [[1, 2**64 - 1], [2**63 + 1, 2]])

    def test_what_would_be_counted_wrongly_is_refused(self):
        def program():
            updates = relay.Updates(relay.Job.join())
            raises(TypeError, "Use one of", relay.Array, updates, 4, np.complex64)
            array = relay.Array(updates, 4)
            raises(TypeError, "amounts of float64", array.add, [1], 0.5)
            raises(TypeError, "integers", array.add, [1.5])
            raises(ValueError, "give 1 amounts", array.add, [1], [1, 2])
            raises(relay.MisuseError, "index 4 of an array of 4", array.add, [4])
            raises(relay.MisuseError, "of an array of 4", array.add, [-1])
            updates.finish()
            return array.local.tolist()

        self.assertEqual(run_alone(program), [0, 0, 0, 0])


if __name__ == "__main__":
    unittest.main()
