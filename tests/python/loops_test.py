"""Scripts that follow each other in one step of another launcher."""

import secrets
import sys
import unittest

import programs

SCRIPT = """
import os, relay
relay.Job.join(port_range=(1,) if "BAD" in os.environ else None)
print("joined")
"""


class LoopsInAStep(unittest.TestCase):
    def test_a_rank_whose_options_were_refused_has_missed_that_job(self):
        variables = {"RELAY_JOIN_DIR": str(programs.temporary_folder(self)),
                     "PMIX_NAMESPACE": secrets.token_hex(), "OMPI_COMM_WORLD_SIZE": "2",
                     "OPENBLAS_NUM_THREADS": "1"}

        def started(rank, loop):
            command = ["bash", "-c", loop, "-", sys.executable, "-B", "-c", SCRIPT]
            return programs.started(command, variables | {"OMPI_COMM_WORLD_RANK": str(rank)})

        with started(0, '"$@" A') as behind, started(1, 'BAD=1 "$@" A; "$@" B') as ahead:
            for result in map(programs.finish, [behind, ahead]):
                self.assertEqual(result.stdout, "")
                self.assertIn("further on in a loop", result.stderr)


if __name__ == "__main__":
    unittest.main()
