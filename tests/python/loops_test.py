"""Scripts without `relay run`: alone, or one after another in a step of another launcher."""

import secrets
import sys
import unittest

import programs

SCRIPT = """
import relay
for turn in range(2):
    job = relay.Job.join()
    print(job.size, flush=True)
    job.leave()
"""


class WithoutALauncher(unittest.TestCase):
    def test_a_script_is_refused_unless_it_asks_to_run_alone(self):
        def join(arguments, **variables):
            script = f"import relay; print(relay.Job.join({arguments}).size)"
            return programs.run([sys.executable, "-B", "-c", script], variables)

        refused = join("")
        self.assertEqual((refused.returncode, refused.stdout), (1, ""))
        self.assertRegex(refused.stderr, "MisuseError.*relay run")
        self.assertEqual(join("may_run_alone=True").stdout, "1\n")
        self.assertEqual(join("", RELAY_LAUNCHER="none").stdout, "1\n")


class LoopsInAStep(unittest.TestCase):
    def test_one_script_joins_jobs_in_turn_and_a_second_script_is_refused(self):
        variables = {"RELAY_JOIN_DIR": str(programs.temporary_folder(self)),
                     "PMIX_NAMESPACE": secrets.token_hex(), "OMPI_COMM_WORLD_SIZE": "2",
                     "OPENBLAS_NUM_THREADS": "1"}

        def started(rank):
            command = ["bash", "-c", '"$@"; "$@"', "-", sys.executable, "-B", "-c", SCRIPT]
            return programs.started(command, variables | {"OMPI_COMM_WORLD_RANK": str(rank)})

        with started(0) as first, started(1) as second:
            for result in map(programs.finish, [first, second]):
                self.assertEqual(result.stdout, "2\n2\n")
                self.assertRegex(result.stderr, "StartupError.*has had its job")


if __name__ == "__main__":
    unittest.main()
