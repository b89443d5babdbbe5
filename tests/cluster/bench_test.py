"""relay-bench verifies the main job on many shapes, and its output keeps its form."""

import contextlib
import itertools
import json
import pathlib
import re
import tempfile
import unittest

import programs

ALONE = {"RELAY_LAUNCHER": "none"}


def bench(*options):
    return [programs.program("relay-bench"), "--json", *options]


class BenchCase(unittest.TestCase):
    def verified(self, result):
        """Returns the figures of a run that must have been verified."""
        self.assertEqual(result.returncode, 0, f"{result.args}\n{result.stderr}")
        figures = json.loads(result.stdout)
        self.assertIs(figures["verified"], True)
        return figures

    def run_bench(self, processes, nodes, *options):
        return self.verified(programs.run(programs.launcher(processes, nodes) + bench(*options)))


class Shapes(BenchCase):
    def check_all_hops(self, *shapes):
        for (processes, nodes), hops in itertools.product(shapes, (1, 2, 3)):
            with self.subTest(processes=processes, nodes=nodes, hops=hops):
                figures = self.run_bench(processes, nodes, "--items", 20000, "--epochs", 2,
                                         "--hops", hops, "--check-order")
                self.assertEqual(figures["updates"], processes * 40000)
                self.assertEqual(figures["wire_bytes"] > 0, nodes > 1)

    def test_no_launcher(self):
        figures = self.verified(programs.run(bench("--items", 100000, "--check-order"), ALONE))
        self.assertEqual((figures["updates"], figures["max_neighbours"]), (100000, 0))

    def test_a_result_that_can_not_be_written_is_a_failure(self):
        result = programs.run(["sh", "-c", '"$@" >/dev/full', "sh", *bench("--items", "1000")],
                              ALONE)
        self.assertEqual(result.returncode, 1)
        self.assertIn("could not write the result", result.stderr)

    def test_one_node(self):
        self.check_all_hops((1, 1), (2, 1), (7, 1))

    def test_primes(self):
        self.check_all_hops((5, 2), (13, 3), (17, 7))

    def test_one_process_a_node(self):
        self.check_all_hops((2, 2), (11, 11))

    def test_unequal_nodes(self):
        sizes = (1, 6, 2, 4)
        rendezvous = f"127.0.0.1:{programs.free_port()}"
        options = bench("--items", 50000, "--hops", 3, "--pattern", "zipf", "--check-order")
        variables = programs.new_job() | {"RELAY_SECRET": f"the secret of {rendezvous}"}
        with contextlib.ExitStack() as stack:
            launchers = []
            for node, size in enumerate(sizes):
                command = [programs.program("relay"), "run", "-n", size,
                           "--nodes", len(sizes), "--node-rank", node,
                           "--rendezvous", rendezvous, *options]
                launchers.append(stack.enter_context(programs.started(command, variables)))
            results = [programs.finish(launcher) for launcher in launchers]
        self.assertEqual(self.verified(results[0])["updates"], sum(sizes) * 50000)
        for result in results[1:]:
            self.assertEqual((result.returncode, result.stdout), (0, ""), result.stderr)

    def test_many_processes(self):
        # Left to choose, lone processes cross the network once, and so are all neighbours.
        for processes, nodes, hops, most in ((128, 1, (), 64), (101, 101, ("--hops", 2), 64),
                                             (101, 101, (), 100), (256, 16, (), 64)):
            with self.subTest(processes=processes, nodes=nodes, hops=hops):
                figures = self.run_bench(processes, nodes, "--items", 20000, "--pattern", "hot",
                                         "--check-order", *hops)
                self.assertLessEqual(figures["max_neighbours"], most)
                self.assertLessEqual(figures["max_bytes_per_process"], 8 << 20)


class Workloads(BenchCase):
    def test_patterns_and_works(self):
        for pattern, work in itertools.product(("uniform", "hot", "zipf"),
                                               ("table", "count", "append")):
            with self.subTest(pattern=pattern, work=work):
                self.run_bench(6, 3, "--items", 50000, "--pattern", pattern, "--work", work)

    def test_hot_keys_and_combining(self):
        def wire_bytes(pattern, *options):
            figures = self.run_bench(6, 3, "--items", 300000, "--epochs", 2, "--pattern", pattern,
                                     *options)
            self.assertEqual(figures["updates"], 6 * 600000)
            return figures["wire_bytes"]

        self.assertLess(wire_bytes("hot-keys", "--combine"), 0.75 * wire_bytes("hot-keys"))
        wire_bytes("uniform", "--combine", "--work", "count")

    def test_item_sizes_and_spans(self):
        manners = ([], ["--spans"], ["--spans", "--check-order"])
        for size, manner in itertools.product((8, 16, 32, 128), manners):
            with self.subTest(size=size, manner=manner):
                self.run_bench(4, 2, "--items", 20001, "--item-bytes", size, *manner)

    def test_empty_epochs(self):
        figures = self.run_bench(6, 3, "--items", 0, "--epochs", 200)
        self.assertEqual(figures["updates"], 0)
        self.assertAlmostEqual(figures["seconds_per_epoch"] * 200, figures["seconds"])

    def test_latency(self):
        loaded = self.run_bench(4, 2, "--items", 100000, "--latency", "--check-order")
        self.assertAlmostEqual(loaded["wait_samples"], 400000 / 1024, delta=150)
        lone = self.run_bench(4, 2, "--items", 10, "--epochs", 2, "--latency", "--lone")
        self.assertEqual(lone["wait_samples"], 20)
        for figures in (loaded, lone):
            waits = [0] + [figures[f"wait_{name}_s"] for name in ("median", "p99", "worst")]
            self.assertEqual(waits + [figures["seconds"]], sorted(waits + [figures["seconds"]]))


SHAPES = ((1, 1, 1), (2, 1, 1), (5, 2, 2), (7, 3, 3))  # Processes, nodes and hops.


class RequestAndReply(BenchCase):
    def test_every_request_is_answered(self):
        sizes = ((1, 20, 20), (128, 1000, 8), (200000, 200001, 2))
        for shape, size, flush in itertools.product(SHAPES, sizes, ([], ["--flush"])):
            (processes, nodes, hops), (batch, items, rounds) = shape, size
            with self.subTest(shape=shape, batch=batch, flush=flush):
                figures = self.run_bench(processes, nodes, "--hops", hops, "--batch", batch,
                                         "--items", items, "--epochs", 2, *flush)
                self.assertEqual(figures["updates"], processes * items * 2)
                self.assertEqual((figures["batch"], figures["flush"]), (batch, bool(flush)))
                self.assertAlmostEqual(figures["seconds_per_round"] * rounds * 2,
                                       figures["seconds"])

    def test_a_hundred_rounds_by_default(self):
        self.assertEqual(self.run_bench(4, 2, "--batch", 7, "--pattern", "hot")["updates"], 2800)

    def test_replies_count_as_bytes_on_the_wire(self):
        figures = self.run_bench(2, 2, "--batch", 10000, "--items", 100000)
        self.assertGreater(figures["wire_bytes"], 1.9 * 16 * figures["updates"] / 2)

    def test_flags_that_would_be_ignored_are_refused(self):
        for flags in ("--flush", "--batch 0", "--batch 1 --close-early", "--batch 1 --spans",
                      "--batch 1 --work count", "--close-early --check-order",
                      "--close-early --values one"):
            with self.subTest(flags):
                self.assertEqual(programs.run(bench(*flags.split())).returncode, 2)


class ClosedEarly(BenchCase):
    def test_only_what_was_accepted_arrives(self):
        items = 10 ** 9
        for processes, nodes, hops in SHAPES:
            with self.subTest(processes=processes, nodes=nodes, hops=hops):
                figures = self.run_bench(processes, nodes, "--hops", hops, "--close-early",
                                         "--items", items, "--epochs", 3)
                self.assertIs(figures["close_early"], True)
                self.assertTrue(0 < figures["updates"] < items, figures)

    def test_without_a_refusal_all_items_go(self):
        for items in (0, 5):
            self.assertEqual(self.run_bench(1, 1, "--close-early", "--items", items)["updates"], items)


class KmerCount(BenchCase):
    def test_the_tables_hold_as_many_kmers_as_were_asked_for(self):
        for (processes, nodes, hops), kmers in itertools.product(SHAPES, (2000, 300000)):
            with self.subTest(processes=processes, nodes=nodes, kmers=kmers):
                figures = self.run_bench(processes, nodes, "--hops", hops, "--kmers", kmers,
                                         "--seed", 1)
                self.assertEqual(figures["updates"], processes * kmers * 8)
                self.assertAlmostEqual(figures["table_keys"] / processes / kmers, 1.02, delta=0.04)
                self.assertGreater(figures["max_table_bytes"], 16 * kmers)

    def test_a_hot_process_takes_its_share_and_thirty_percent(self):
        figures = self.run_bench(5, 2, "--kmers", 200000, "--pattern", "hot", "--epochs", 2)
        self.assertAlmostEqual(figures["max_intake_per_s"] / figures["updates_per_s"],
                               0.3 + 0.7 / 5, delta=0.01)

    def test_a_count_that_is_both_spread_and_in_runs_is_verified(self):
        in_runs, alone = (
            self.run_bench(64, nodes, "--kmers", 50000, "--pattern", "hot", "--seed", 1)
            for nodes in (64, 1))
        self.assertEqual(in_runs["table_keys"], alone["table_keys"])

    def test_flags_that_would_be_ignored_are_refused(self):
        for flags in ("--pattern zipf", "--work count", "--resume", "--combine", "--batch 1"):
            with self.subTest(flags):
                self.assertEqual(programs.run(bench("--kmers", 9, *flags.split())).returncode, 2)


class Packing(BenchCase):
    def bytes_an_item(self, packing, *options):
        """For each item that leaves its node, which two thirds do."""
        command = programs.launcher(6, 3) + bench("--items", 300000, "--check-order", *options)
        figures = self.verified(programs.run(command, {"RELAY_PACKING": packing}))
        return figures["wire_bytes"] / (figures["updates"] * 2 / 3)

    def test_counts_of_one_cross_the_network_at_about_half_size(self):
        for hops, manner in itertools.product((1, 2, 3), ([], ["--spans"])):
            with self.subTest(hops=hops, manner=manner):
                options = ("--values", "one", "--hops", hops, *manner)
                self.assertLess(self.bytes_an_item("on", *options), 10)
                self.assertGreater(self.bytes_an_item("off", *options), 15.9)

    def test_mixes_arrive_and_rare_exceptions_cost_few_bytes(self):
        for hops in "123":
            with self.subTest(hops=hops):
                mixes = [programs.program("relay-mixes"), "--items", 300000, "--mixes", "1-in-100",
                         "1-in-10", "by-sender", "changes-20k"]
                command = programs.launcher(6, 3) + mixes
                result = programs.run(command, {"RELAY_HOPS": hops, "RELAY_PACKING": "on"})
                self.assertEqual(result.returncode, 0, result.stdout + result.stderr)
                wire_bytes = re.search(r"^1-in-100 .* ([\d.]+) wire bytes", result.stdout, re.M)[1]
                self.assertLess(float(wire_bytes) / (2 / 3), 11)

    def test_the_main_job_is_not_packed(self):
        for hops in (1, 2, 3):
            with self.subTest(hops=hops):
                self.assertGreater(self.bytes_an_item("on", "--hops", hops), 15.9)


class Output(BenchCase):
    def run_with_reports(self, variables=None):
        with tempfile.TemporaryDirectory() as directory:
            command = programs.launcher(4, 2) + bench("--items", 1000, "--report-dir", directory)
            result = programs.run(command, variables)
            reports = {path.name: json.loads(path.read_text())
                       for path in pathlib.Path(directory).iterdir()}
        self.assertEqual(sorted(reports), [f"{rank}.json" for rank in range(4)], result.stderr)
        return result, reports.values()

    def test_every_rank_reports_done_and_the_same_seed(self):
        result, reports = self.run_with_reports()
        figures = self.verified(result)
        self.assertAlmostEqual(figures["updates_per_s"] * figures["seconds"], 4000)
        for report in reports:
            self.assertEqual((report["outcome"], report["lost"]), ("done", []))
            self.assertEqual(report["seed"], figures["seed"])

    def test_every_rank_reports_why_the_run_failed(self):
        result, reports = self.run_with_reports({"RELAY_MEMORY_BYTES": "1000"})
        self.assertNotEqual(result.returncode, 0)
        self.assertIs(json.loads(result.stdout)["verified"], False)
        for report in reports:
            self.assertEqual((report["outcome"], report["lost"]), ("failed", []))
            self.assertIn("memory", report["message"])

    def test_seed_is_fresh_unless_given(self):
        def seed(*options):
            return self.run_bench(2, 1, "--items", 10, *options)["seed"]

        self.assertNotEqual(seed(), seed())
        self.assertEqual(seed("--seed", 42), 42)


if __name__ == "__main__":
    unittest.main()
