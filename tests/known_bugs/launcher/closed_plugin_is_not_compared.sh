#!/usr/bin/env bash
# Promise (docs/launchers.md): all processes of a job are of one build. Each of two ranks has its
# own build of a plugin, which it opens, reads and closes within a phase.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/common.bash"
for rank in 0 1; do
  mkdir $rank
  cc -shared -fPIC -x c - -o $rank/libweight.so <<<"const int weight = $rank + 1;" || exit 2
done
cat >case.py <<'END'
import _ctypes, ctypes, os, relay
job = relay.Job.join()
os.chdir(str(job.rank))
updates = relay.Updates(job)
total = relay.Array(updates, size=1)
for phase in relay.State(relay.Checkpoints(), updates).phases(1):
    plugin = ctypes.CDLL("./libweight.so")
    total.add([0], ctypes.c_int.in_dll(plugin, "weight").value)
    _ctypes.dlclose(plugin._handle)
if job.rank == 0:
    print("total", total.local[0])
END
launch 60 -n 2 "$1" case.py 2>&1 | tee out
grep -q "another build" out && verdict 0 "OK: the other build was refused"
grep -q "total 3" out || verdict 2 "the job failed for another reason"
verdict 1 "BUG: two builds of a plugin gave 3, and not 2 or 4"
