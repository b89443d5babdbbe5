"""Unix time that never steps: the steady clock, plus one reading of the wall clock.

The first process to import this takes the reading, and all that it starts inherit it. So they
agree, even if the wall clock is set between their starts. client/diary.cpp reads the same variable.
"""

import os
import time

OFFSET_NS = int(os.environ.setdefault("SOAK_CLOCK_OFFSET_NS",
                                      str(time.time_ns() - time.monotonic_ns())))


def now() -> float:
    return (time.monotonic_ns() + OFFSET_NS) / 1e9
