"""What the tests know of subject.cpp, and its keys."""

import os
import re

from programs import temporary_folder

NOTE = b"PATIENT-"
NOTES_IN_A_PHASE = 6000


def new_key(test):
    path = temporary_folder(test) / "relay.key"
    path.touch(0o600)
    path.write_text(os.urandom(32).hex() + "\n")
    return path


def assert_right(test, results, phases):
    for result in results:
        test.assertEqual(result.returncode, 0, result.stdout + result.stderr)
    counts = re.findall(r"right (\d+) of (\d+)", "".join(result.stdout for result in results))
    test.assertEqual([sum(map(int, column)) for column in zip(*counts)],
                     [phases * NOTES_IN_A_PHASE] * 2)
