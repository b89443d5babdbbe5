"""Every program reads numbers one way: as decimal, whatever zeros lead them."""

import json
import os
import re
import unittest

import programs
from programs import clean_environment, program

COMMANDS = ["relay run", "relay plan", "relay status", "relay-bench", "relay-fairness",
            "relay-mixes", "relay-updates-cost", "relay-chaos run", "relay-chaos client",
            "relay-chaos check", "relay-kmer count", "relay-kmer unitigs", "relay-sim",
            "relay-containers", "yardstick-tcp"]
NEED_MPI = ["yardstick-alltoallv", "yardstick-local", "yardstick-messages"]


def run(command, *arguments, **variables):
    name, *words = command.split()
    return programs.run([program(name), *words, *arguments], env=clean_environment(**variables),
                        timeout_s=programs.PATIENCE_S)


class Numbers(unittest.TestCase):
    def output_of(self, command, *arguments, **variables):
        result = run(command, *arguments, **variables)
        self.assertEqual(result.returncode, 0, result.stderr)
        return result.stdout

    def test_a_leading_zero_does_not_change_the_size_of_a_job(self):
        sizes = run("relay run -n 010 printenv RELAY_SIZE").stdout
        self.assertEqual(sizes.split(), ["10"] * 10)

    def test_a_node_rank_may_be_cut_from_a_host_name(self):
        result = run("relay run -n 1 --nodes 010 --node-rank 08 --rendezvous alpha:7000 true")
        self.assertIn("needs a secret", result.stderr)

    def test_flags_and_variables_agree_on_a_number_of_bytes(self):
        plan = "relay plan -n 2 --json"
        for text, count in (("010M", 10 << 20), ("09000K", 9000 << 10), ("010000000", 10**7)):
            for output in (self.output_of(plan, "--memory", text),
                           self.output_of(plan, RELAY_MEMORY_BYTES=text)):
                self.assertEqual(json.loads(output)["bound_bytes"], count)
        for text in ("0x1000000", "-1", "8MB", "M"):
            for result in (run(plan, f"--memory={text}"), run(plan, RELAY_MEMORY_BYTES=text)):
                self.assertIn("must be a number of bytes", result.stderr)

    def test_the_benchmark_runs_what_was_asked(self):
        command = "relay-bench --json --items 0100 --epochs 09 --item-bytes 016 --seed 077"
        figures = json.loads(self.output_of(command, RELAY_LAUNCHER="none"))
        self.assertEqual([figures[name] for name in ("items", "epochs", "item_bytes", "seed")],
                         [100, 9, 16, 77])

    def test_a_negative_count_does_not_wrap_round(self):
        self.assertIn("0 or more, not -1", run("relay-bench --items 1 --seed=-1").stderr)

    def test_no_option_of_any_program_guesses_the_base(self):
        """Whatever takes 010 for 8 also takes 0x2 for 2, and a refusal is easy to see."""
        built = [name for name in NEED_MPI if os.path.exists(program(name))]
        numeric = r"^  (?:-\w,)?(-[\w-]+) (?:U?INT|FLOAT|N|PID|SECONDS|BYTES|FROM TO)\b(?! +RELAY_)"
        for command in COMMANDS + built:
            flags = re.findall(numeric, self.output_of(command, "--help"), re.M)
            self.assertTrue(flags, command)
            for flag in flags:
                with self.subTest(command=command, flag=flag):
                    # The unknown flag keeps the program from running if the number is taken.
                    result = run(command, flag, "0x2", "0x2", "--no-such-flag")
                    self.assertRegex(result.stderr, f"{flag}: .*0x2")


if __name__ == "__main__":
    unittest.main()
