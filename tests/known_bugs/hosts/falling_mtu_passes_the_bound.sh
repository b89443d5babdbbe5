#!/bin/bash
# G8: a conveyor's memory "stays within the bound fixed when it is made". This is cluster.small_packets.SmallPackets, but the MTU
# falls to 128 only once a process has been paused with its grants out. With CONTROL=1 it falls to 576.
unshare --map-root-user --net ip link set lo up || { echo "could not run: needs a network namespace"; exit 2; }
tests=$(cd "$(dirname "$0")/../.." && pwd)
PYTHONPATH=$tests/cluster:$tests/support exec unshare --map-root-user --net python3 -B - <<'END'
import os
import signal
import sys
import time

import hot_target
from jam_test import paused, shell
from memory_test import Watched, queued_bytes_by_inode
from small_packets_test import PROCESSES

shell("ip link set lo up mtu 1500 gso_max_segs 1")
with hot_target.started(PROCESSES, PROCESSES, {"RELAY_PACKING": "off"}) as load:
    watched = [Watched(pid) for pid in load.hear("pid")]
    load.order("start")
    bounds = load.hear("bound")
    for target in watched:
        time.sleep(2)
        with paused([other.pid for other in watched if other is not target]):
            time.sleep(0.1)
            os.kill(target.pid, signal.SIGSTOP)
            shell(f"ip link set lo mtu {576 if os.environ.get('CONTROL') else 128}")
        time.sleep(0.5)
        target.sample(queued_bytes_by_inode())
        shell("ip link set lo mtu 1500")
        os.kill(target.pid, signal.SIGCONT)
    load.finish()
fullest = max(process.peak_bytes / bound for process, bound in zip(watched, bounds))
print(f"{'BUG' if fullest > 1 else 'ok'}: a process used {fullest:.0%} of its bound")
sys.exit(fullest > 1)
END
