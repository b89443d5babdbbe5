#!/usr/bin/env python3
"""A client of another interface keeps every promise, and what is planted in it is noticed."""

import argparse
import json
import pathlib
import re
import shutil
import sys
import unittest

sys.dont_write_bytecode = True

import check
import local
import soak_test
from history import History, read_records

# By round, the promise that a client breaks there under --plant.
WRONG_ITEMS = {1: "P3", 2: "P1", 3: "P2", 4: "P1"}
WRONG_COUNTER = {6: "P1"}


def findings(records, faults=()):
    report = check.Report(History(records), faults, skew_s=0)
    return "\n".join(f"{promise}: {text}" for promise, text in report.wrong_outcomes())


class Planted(unittest.TestCase):
    def test_each_mishandled_item_is_noticed_and_nothing_else(self):
        found = findings(soak_test.run_planted(BIN, CLIENT))
        planted = WRONG_ITEMS | WRONG_COUNTER if "python_client" in CLIENT else WRONG_ITEMS
        for number, promise in planted.items():
            self.assertRegex(found, rf"{promise}: .*round {number}\b")
        for line in found.splitlines():
            self.assertRegex(line, rf"round ({'|'.join(map(str, planted))})\b")


class Rehearsal(unittest.TestCase):
    """Real records, as they are and with one lie each."""

    @classmethod
    def setUpClass(cls):
        options = local.parse_options([
            "--hosts=3", "--per-host=2", "--seconds=20", "--timeout=2", "--seed=2", f"--bin={BIN}",
            f"--client={CLIENT}", "--fault-gap=5", "--faults", "freeze", "long_cut", "power_loss"])
        local.rehearse(options)
        cls.folder = options.folder
        cls.records = read_records(cls.folder)
        cls.faults = json.loads((cls.folder / "faults.json").read_text())

    def noticed(self, pattern, lie):
        records = {host: [re.sub(pattern, lie, line) for line in lines]
                   for host, lines in self.records.items()}
        return findings(records, self.faults)

    def test_no_promise_is_broken(self):
        check.Report(History(self.records), self.faults, skew_s=0).print(check.SHOWN_FINDINGS)
        self.assertEqual(findings(self.records, self.faults), "", f"see {self.folder}")
        shutil.rmtree(self.folder)

    def test_a_wrong_list_is_noticed(self):
        self.assertRegex(self.noticed(r" failed lost \S+", " failed lost 0-5"), "P4: .* not lost")

    def test_a_reason_that_nobody_provoked_is_noticed(self):
        found = self.noticed(r" failed lost \S+", " failed aborted -")
        self.assertRegex(found, "told aborted .* no fault calls for")

    def test_a_job_that_fails_to_form_without_a_fault_is_noticed(self):
        records = {**self.records, 0: [*self.records[0], "1 1 started 0", "2 1 unformed at random"]}
        self.assertRegex(findings(records, self.faults), "states: .* could not join")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bin", type=pathlib.Path, required=True)
    parser.add_argument("--client", required=True, help="as for host.py")
    parser.add_argument("case", choices=("Planted", "Rehearsal"))
    arguments = parser.parse_args()
    BIN, CLIENT = arguments.bin, arguments.client
    if arguments.case == "Rehearsal" and not soak_test.can_make_namespaces():
        print("SKIPPED: the rehearsal of a soak needs root, iproute2 and nftables")
        sys.exit(soak_test.SKIPPED)
    unittest.main(argv=[sys.argv[0], arguments.case])
