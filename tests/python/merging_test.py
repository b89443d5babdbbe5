"""Updates that come while their owner waits in a plain epoch are merged."""

import os
import unittest

import numpy as np

import relay
from harness import run_cleanly


class Merging(unittest.TestCase):
    def test_signed_counters_minima_and_assignments(self):
        def program():
            import glob
            count = 1_000_000
            job = relay.Job.join()
            updates = relay.Updates(job)
            everyone = relay.Collectives(job)
            results = []
            for operation in ("add", "min", "assign"):
                table = relay.HashMap(updates, np.int64, operation=operation)
                keys = np.arange(100, dtype=np.uint64)
                key = keys[table.owners(keys) == 1][0]
                if job.rank == 0:
                    table.update(np.full(count, key), np.arange(count) - 5)
                everyone.barrier()
                set_aside_mib = sum(os.stat(path).st_size for path in glob.glob("/proc/self/fd/*")
                                    if "relay-scratch-" in os.path.realpath(path)) >> 20
                updates.finish()
                results.append((set_aside_mib < 6, table.local_entries()[1].tolist()))
            return results

        self.assertEqual(run_cleanly(program, processes=2, nodes=1)[1],
                         [[True, [499_994_500_000]], [True, [-5]], [True, [999_994]]])


if __name__ == "__main__":
    unittest.main()
