"""Scripts that follow each other in one step of another launcher."""

import pathlib
import secrets
import sys
import unittest

import programs

SCRIPT = """
import ctypes, os, relay
if "ALSO" in os.environ:
    ctypes.CDLL(os.environ["ALSO"])
relay.Job.join(port_range=(1,) if "BAD" in os.environ else None)
print("joined")
"""


class LoopsInAStep(unittest.TestCase):
    def test_a_rank_whose_options_were_refused_has_missed_that_job(self):
        self.assert_refused({})

    def test_so_it_has_with_a_second_copy_of_the_library(self):
        library = pathlib.Path(programs.program("relay")).parent.parent / "bindings/librelay.so"
        if not library.exists():
            self.skipTest("the C interface is not built")
        self.assert_refused({"ALSO": str(library)})

    def assert_refused(self, more):
        variables = {"RELAY_JOIN_DIR": str(programs.temporary_folder(self)),
                     "PMIX_NAMESPACE": secrets.token_hex(), "OMPI_COMM_WORLD_SIZE": "2",
                     "OPENBLAS_NUM_THREADS": "1"} | more

        def started(rank, loop):
            command = ["bash", "-c", loop, "-", sys.executable, "-B", "-c", SCRIPT]
            return programs.started(command, variables | {"OMPI_COMM_WORLD_RANK": str(rank)})

        with started(0, '"$@" A') as behind, started(1, 'BAD=1 "$@" A; "$@" B') as ahead:
            for result in map(programs.finish, [behind, ahead]):
                self.assertEqual(result.stdout, "")
                self.assertIn("further on in a loop", result.stderr)


if __name__ == "__main__":
    unittest.main()
