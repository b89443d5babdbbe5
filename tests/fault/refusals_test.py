"""A process that is refused a descriptor, a thread or memory costs only itself (bug 2600).

Every request of a short job with a regroup is refused in turn: that one alone, or all from it on.
There are thousands, so only with EVERY=1 are all tried. Otherwise each single descriptor is, and
some of the rest. With no memory left at all, a destructor may end its process.
"""

import os
import re
import subprocess
import unittest
from concurrent.futures import ThreadPoolExecutor

from programs import PATIENCE_S, launcher, program, run

RANKS = 6
KILLED = 2
TOTAL = 1800
EVERY = "EVERY" in os.environ


def run_job(resource, victim, place):
    client = [program("fault-refusals"), resource, victim, place]
    return run([*launcher(RANKS, 3), "--no-pin", *client], timeout_s=PATIENCE_S)


def complaint(resource, victim, place):
    try:
        job = run_job(resource, victim, place)
    except subprocess.TimeoutExpired as hang:
        return f"{resource} {victim} {place}: it hung: {hang.stdout} {hang.stderr}"
    done = {int(rank) for rank in re.findall(r"rank (\d+): done", job.stdout)}
    totals = {int(total) for total in re.findall(r"total (\d+)", job.stdout)}
    if (done | {victim, KILLED} == set(range(RANKS)) and totals == {TOTAL}
            and (place < 0 or "TERMINATED" not in job.stderr)):
        return None
    return f"{resource} {victim} {place}: {job.stdout} {job.stderr}"


class Refusals(unittest.TestCase):
    def refuse_in_turn(self, resource):
        cases = []
        for victim in (0, 5) if EVERY else (0,):
            requests = int(re.search(r"requests (\d+)", run_job(resource, victim, 0).stdout)[1])
            every = range(1, requests + 2)
            some = every if EVERY else every[::requests // 8 + 1]
            singles = every if resource == "descriptors" else some
            cases += [(resource, victim, place) for place in [*singles, *(-n for n in some)]]
        with ThreadPoolExecutor(12) as pool:
            complaints = list(filter(None, pool.map(lambda case: complaint(*case), cases)))
        self.assertEqual(len(complaints), 0, f"of {len(cases)}:\n" + "\n".join(complaints))

    def test_descriptors(self):
        self.refuse_in_turn("descriptors")

    def test_threads(self):
        self.refuse_in_turn("threads")

    def test_mappings(self):
        self.refuse_in_turn("mappings")

    def test_memory(self):
        self.refuse_in_turn("memory")


if __name__ == "__main__":
    unittest.main()
