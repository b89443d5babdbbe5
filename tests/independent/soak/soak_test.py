#!/usr/bin/env python3
"""A short rehearsal keeps every promise, and the checker notices each fault that is planted."""

import argparse
import concurrent.futures
import copy
import json
import os
import pathlib
import shutil
import socket
import subprocess
import sys
import tempfile
import time
import unittest
import unittest.mock

sys.dont_write_bytecode = True

import check
import clock
import kmer
import kmer_check
import local
from history import Account, History, Stint, read_records
from world import Fault

SKIPPED = 77
NEED_ROOT = ("Harness", "NarrowPortRange", "Rehearsal")


def can_make_namespaces():
    if os.geteuid() != 0 or not all(map(shutil.which, ("ip", "nft"))):
        return False
    return subprocess.run(["unshare", "--net", "true"]).returncode == 0


def run_planted(programs, client):
    """Returns the records of three hosts on the loopback address."""
    with tempfile.TemporaryDirectory() as folder, socket.socket() as reservation:
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        flags = ["--port", reservation.getsockname()[1], "--bin", programs, "--fault-gap", 1e9,
                 "--client", f"{client} --plant"]
        commands = [[sys.executable, local.HERE / "host.py", index, 3, "127.0.0.1", 2, 0.1,
                     folder, 1, *flags] for index in range(3)]
        for host in [subprocess.Popen(list(map(str, command))) for command in commands]:
            host.wait()
        return read_records(pathlib.Path(folder))


class PlantedItems(unittest.TestCase):
    """Rank 0 acts as client/planted.cpp says."""

    @classmethod
    def setUpClass(cls):
        cls.records = run_planted(BIN, BIN / "soak-client")

    def findings(self, records, faults=()):
        return check.Report(History(records), faults, skew_s=0).wrong_outcomes()

    def assert_noticed(self, findings, promise, number):
        texts = [text for found, text in findings if found == promise]
        self.assertRegex("\n".join(texts), rf"round {number}\b")

    def test_each_mishandled_item_is_noticed_and_nothing_else(self):
        findings = self.findings(self.records)
        for number, promise in enumerate(("P3", "P1", "P2", "P1"), start=1):
            self.assert_noticed(findings, promise, number)
        for _, text in findings:
            self.assertRegex(text, r"round [1-4]\b")

    def test_a_dropped_item_is_noticed_without_the_record_of_a_third_host(self):
        records = {host: lines for host, lines in self.records.items() if host != 1}
        destroyed = {"kind": "destroy", "hosts": [1], "start": 4e9}
        self.assert_noticed(self.findings(records, [destroyed]), "P3", 1)

    def test_a_long_phase_is_a_hang_only_if_its_deliveries_stop(self):
        for deliveries, is_hang in ((range(10, 200, 10), False), (range(10, 100, 10), True)):
            history = History(self.records)
            waiter, target = history.views[-1].stints[:2]
            began = waiter.process.signs[-1]
            waiter.process.signs[-1] += 200
            target.progress = [began + seconds for seconds in deliveries]
            findings = check.Report(history, (), skew_s=0).findings
            self.assertEqual(any("stood still" in text for _, text in findings), is_hang)

    def test_a_process_that_outlives_its_killed_launcher_still_counts_as_lost(self):
        lines = ["1 0 soak 1 1 2 9", "1 0 launched", "2 7 started 0", "3 0 killed", "8 7 leaving"]
        self.assertEqual(History({0: lines}).processes[0].ending[:2], (3, "killed"))

    def test_a_missing_record_needs_a_reason(self):
        self.assertIn("checker", dict(self.findings({0: self.records[0]})))


class Kmer(unittest.TestCase):
    """One run of relay-kmer on three hosts on the loopback address, and lies about it."""

    @classmethod
    def setUpClass(cls):
        folder = cls.enterClassContext(tempfile.TemporaryDirectory())
        with socket.socket() as reservation, concurrent.futures.ThreadPoolExecutor(3) as pool:
            reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            reservation.bind(("127.0.0.1", 0))
            words = ["3", "127.0.0.1", "2", folder, "0", "--megabases=0", f"--bin={BIN}",
                     f"--port={reservation.getsockname()[1]}"]
            cls.runs = [kmer.Run(kmer.parse_options([str(index), *words])) for index in range(3)]
            list(pool.map(kmer.Run.run, cls.runs))

    def setUp(self):
        self.records = [copy.deepcopy(run.record) for run in self.runs]

    def findings(self, *faults):
        return "\n".join(kmer_check.Run(self.records, faults).findings())

    def test_the_answer_is_right(self):
        self.assertEqual(self.findings(), "")

    def test_a_missing_kmer_is_noticed(self):
        dump = self.runs[0].outputs / "dump"
        dump.write_text(dump.read_text().partition("\n")[2])
        self.records[0]["published"] = self.runs[0].judge_outputs()
        self.assertEqual(self.findings(), "host 0: dump is wrong")

    def test_a_missing_file_is_noticed(self):
        del self.records[0]["published"]["histo"]
        self.assertIn("no host has all", self.findings())

    def test_a_short_cut_excuses_neither_an_exit_code_nor_a_regroup(self):
        started = self.records[0]["started"]
        self.records[2].update(code=1, regrouped=True)
        short, long = (Fault("partition", started, started + length_s, sides=[[0, 1], [2]])
                       for length_s in (1, 9))
        self.assertRegex(self.findings(short), "(?s)regrouped, though.*ended with 1")
        self.assertEqual(self.findings(long), "")

    def test_an_answer_from_a_minority_is_noticed(self):
        started = self.records[0]["started"]
        cut = Fault("partition", started - 60, started + 60, sides=[[0], [1, 2]])
        self.assertIn("published by a minority", self.findings(cut))


class Harness(unittest.TestCase):
    def test_nobody_sees_a_neighbour_die_in_a_power_loss_however_slow_the_kills(self):
        def slow_kill(pid, number, kill=os.kill):
            kill(pid, number)
            time.sleep(0.3)

        with local.Machines(1) as machines:
            command = [*machines.on(0), "sh", "-c",
                       "{ echo; exec sleep 999; } | { read _; echo up; read _; echo it died; }"]
            host = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
            self.assertEqual(host.stdout.readline(), "up\n")
            with unittest.mock.patch("os.kill", slow_kill):
                machines.power_off(0)
        self.assertEqual(host.communicate()[0], "")

    def test_a_process_that_starts_after_a_step_of_the_wall_clock_tells_the_same_time(self):
        script = ("import time; time.time = time.time_ns = lambda: 0;"
                  "import clock; print(clock.now())")
        before = clock.now()
        told = float(subprocess.check_output([sys.executable, "-Bc", script], cwd=local.HERE))
        self.assertTrue(before <= told <= clock.now())


class NarrowPortRange(unittest.TestCase):
    def test_a_host_that_comes_back_on_its_old_ports_is_still_missed(self):
        options = local.parse_options([
            "--hosts=4", "--per-host=4", "--seconds=18", "--timeout=3", "--seed=1", f"--bin={BIN}",
            "--fault-gap=1e9", "--grace=10", "--launcher-flags=--port-range 7100-7104",
            "--faults", "power_loss"])
        local.rehearse(options)
        self.addCleanup(shutil.rmtree, options.folder)
        faults = json.loads((options.folder / "faults.json").read_text())
        report = check.Report(History(read_records(options.folder)), faults, skew_s=0)
        self.assertEqual(report.wrong_outcomes(), [])


class Rehearsal(unittest.TestCase):
    """Real records, as they are and with one lie each."""

    @classmethod
    def setUpClass(cls):
        options = local.parse_options([
            "--hosts=5", "--per-host=2", "--seconds=26", "--timeout=2", "--seed=1", f"--bin={BIN}",
            "--fault-gap=6", "--faults", "power_loss", "long_cut", "freeze", "destroy"])
        local.rehearse(options)
        cls.folder = options.folder
        cls.records = read_records(cls.folder)
        cls.faults = json.loads((cls.folder / "faults.json").read_text())

    def noticed(self, lie):
        history = History(self.records)
        lie(history)
        findings = check.Report(history, self.faults, skew_s=0).findings
        return "\n".join(f"{promise}: {text}" for promise, text in findings)

    def test_no_promise_is_broken(self):
        report = check.Report(History(self.records), self.faults, skew_s=0)
        report.print(check.SHOWN_FINDINGS)
        self.assertEqual(report.wrong_outcomes(), [], f"the records are in {self.folder}")
        shutil.rmtree(self.folder)

    def test_each_lie_is_noticed(self):
        for lie, finding in LIES.items():
            with self.subTest(lie=lie.__name__):
                self.assertRegex(self.noticed(lie), finding)

    def test_a_loss_needs_a_fault(self):
        faults = [fault for fault in self.faults if fault["kind"] != "partition"]
        report = check.Report(History(self.records), faults, skew_s=0)
        self.assertLessEqual({"P4", "regroup"}, set(dict(report.findings)))


def survivor(history):
    """One that finished its first epoch of a generation, was told of a loss, and went on."""
    return next(stint for view in history.views for stint in view.stints
                if stint.next_view and stint.accounts[1, 0].done)


def change_account(history, **changes):
    accounts = survivor(history).accounts
    accounts[1, 0] = accounts[1, 0]._replace(**changes)


def early_done(history):
    account = survivor(history).accounts[1, 0]
    change_account(history, last_delivery=account.time + 0.002)


def lost_item(history):
    account = survivor(history).accounts[1, 0]
    change_account(history, balances=tuple(balance + 1000**power
                                           for power, balance in enumerate(account.balances)))


def split_outcome(history):
    change_account(history, done=False)


def healthy_rank_named(history):
    stint = survivor(history)
    peer = next(peer for peer in stint.view.stints
                if peer is not stint and peer.next_view is stint.next_view)
    stint.failure = stint.failure._replace(lost=tuple(sorted((*stint.failure.lost, peer.rank))))


def cast_out(history):
    return next(process for process in history.processes
                if process.ending and process.ending.kind == "refused")


def lost_rank_not_named(history):
    omitted = cast_out(history).stints[-1]
    for stint in omitted.view.told:
        lost = tuple(rank for rank in stint.failure.lost if rank != omitted.rank)
        stint.failure = stint.failure._replace(lost=lost)


def half_a_host_excluded(history):
    stint = cast_out(history).stints[-1]
    mate = next(mate for mate in stint.view.told
                if mate is not stint and mate.process.host == stint.process.host)
    stint.failure = stint.failure._replace(reason="excluded")
    mate.failure = mate.failure._replace(reason="lost")


def both_sides_go_on(history):
    """One process gets a generation of its own, beside a majority's that finished an epoch.

    It is one that was refused, unless the cut left no majority and a new job took over."""
    entered = {view.parent: view.entered for view in history.views if view.finished_an_epoch}
    rivals = [stint for view in entered if view for stint in view.stints]
    last = next((stint for stint in rivals if stint is cast_out(history).stints[-1]), rivals[0])
    process, time = last.process, entered[last.view]
    del process.stints[process.stints.index(last) + 1:]
    lineup = last.view.generation + 1, str(process.launch_rank), str(last.rank), "-"
    done = {(1, 0): Account(time, True, 0, 0, 0, (0, 0, 0))}
    process.stints.append(Stint(process, time, 0, lineup, done))
    history.views = history.gather_views()


def hang(history):
    survivor(history).process.signs[-1] += 1000


def death_unbidden(history):
    next(process for process in history.processes
         if process.ending and process.ending.kind == "leaving").ending = None


LIES = {
    early_done: "P3: .* before the last delivery",
    lost_item: "P1: .* don't balance",
    split_outcome: "P6: .* had done",
    healthy_rank_named: "P4: .* were not lost",
    lost_rank_not_named: "P4: .* were lost too",
    half_a_host_excluded: "P4: .* on its host were told",
    both_sides_go_on: "regroup: two sides finished",
    hang: "P7: .* stood still",
    death_unbidden: "P7: .* (died unbidden|just stops)",
}

if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bin", type=pathlib.Path, required=True)
    parser.add_argument("case", choices=("PlantedItems", "Kmer", *NEED_ROOT))
    arguments = parser.parse_args()
    BIN = arguments.bin
    if arguments.case in NEED_ROOT and not can_make_namespaces():
        print("SKIPPED: the rehearsal of a soak needs root, iproute2 and nftables")
        sys.exit(SKIPPED)
    unittest.main(argv=[sys.argv[0], arguments.case])
