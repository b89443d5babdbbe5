#!/usr/bin/env bash
# Promise (docs/launchers.md): all processes of a job are of one build. Each of two ranks installs
# its own build of a plugin at one path while it runs, and opens, reads and closes it in a phase.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/common.bash"
cat >case.py <<'END'
import _ctypes, ctypes, relay, shutil
job = relay.Job.join()
shutil.copy("built.so", "libweight.so")
updates = relay.Updates(job)
total = relay.Array(updates, size=1)
for phase in relay.State(relay.Checkpoints(), updates).phases(1):
    plugin = ctypes.CDLL("./libweight.so")
    total.add([0], ctypes.c_int.in_dll(plugin, "weight").value)
    _ctypes.dlclose(plugin._handle)
if job.rank == 0:
    print("total", total.local[0])
END
for rank in 0 1; do
  mkdir $rank && cp case.py $rank
  cc -shared -fPIC -x c - -o $rank/built.so <<<"const int weight = $rank + 1;" || exit 2
done
# shellcheck disable=SC2016
launch 60 -n 2 sh -c 'cd $RELAY_RANK && exec "$@"' - "$1" case.py 2>&1 | tee out
grep -q "another build" out && verdict 0 "OK: the other build was refused"
grep -q "total 3" out || verdict 2 "the job failed for another reason"
verdict 1 "BUG: two builds of a plugin gave 3, and not 2 or 4"
