# For the cases of commits in a directory. Their argument is a Python that has Relay.
# shellcheck shell=bash disable=SC1091,SC2154
source "$(dirname "${BASH_SOURCE[0]}")/../launcher/common.bash"
python=$1

# counts.py PHASES [NAME]: one large phase, and then small ones.
cat >counts.py <<'END'
import os, sys, numpy as np, relay
job = relay.Job.join()
checkpoints = relay.Checkpoints(name="".join(sys.argv[2:]))
updates = relay.Updates(job)
counts = relay.HashMap(updates, name="counts")
for phase in relay.State(checkpoints, updates).phases(int(sys.argv[1])):
    print("phase", phase, flush=True)
    counts.add(np.arange(100 if phase else 100_000))
if os.environ.get("CRASHES"):
    os.kill(os.getpid(), 9)
END

# count PHASES NAME [FLAG...]
count() { launch 60 -n 2 --checkpoint-dir saved "${@:3}" "$python" counts.py "$1" "$2"; }
