#!/bin/bash
# P5: a process whose port takes no large packets only delays the job, since its own calls carry items.
# This is cluster.stalls.BadPort at a timeout of 2 s. About one job in seven fails, so it runs up to six.
unshare --map-root-user --net ip link set lo up || { echo "could not run: needs a network namespace"; exit 2; }
tests=$(cd "$(dirname "$0")/../.." && pwd)
PYTHONPATH=$tests/cluster:$tests/support exec unshare --map-root-user --net python3 -B - <<'END'
import sys

from stalls_test import BadPort

for _ in range(6):
    case = BadPort()
    try:
        case.assert_only_delays(BadPort.TAKES_A_LARGE_PACKET, timeout_s=2)
    except AssertionError as failure:
        is_named = "lost rank" in str(failure)
        print(f"{'BUG' if is_named else 'could not run'}: {failure}")
        sys.exit(1 if is_named else 2)
    finally:
        case.doCleanups()
print("ok: all six jobs finished")
END
