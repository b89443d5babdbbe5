#!/bin/bash
# P5: a process whose port takes no large packets only delays the job, since its own calls carry items.
# It belongs in cluster.stalls.BadPort. About one job in seven fails, so it runs up to six.
unshare --map-root-user --net ip link set lo up || { echo "could not run: needs a network namespace"; exit 2; }
tests=$(cd "$(dirname "$0")/../.." && pwd)
PYTHONPATH=$tests/cluster:$tests/support exec unshare --map-root-user --net python3 -B - <<'END'
import sys

from stalls_test import FIRST_PORT, BadPort

for _ in range(6):
    case = BadPort()
    try:
        case.assert_only_delays(f"tcp dport {FIRST_PORT + 2} meta length gt 1200")
    except AssertionError as failure:
        is_named = "lost rank" in str(failure)
        print(f"{'BUG' if is_named else 'could not run'}: {failure}")
        sys.exit(1 if is_named else 2)
    finally:
        case.doCleanups()
print("ok: all six jobs finished")
END
