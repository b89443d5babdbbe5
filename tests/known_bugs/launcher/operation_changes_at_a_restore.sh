#!/usr/bin/env bash
# Promise (docs/state.md): a commit of other containers is refused. Here sums are restored as maxima.
# shellcheck disable=SC1091
source "$(dirname "$0")/common.bash"
python=$1
cat >phases.py <<'END'
import sys, relay
updates = relay.Updates(relay.Job.join())
values = relay.HashMap(updates, operation=sys.argv[1])
for _ in relay.State(relay.Checkpoints(directory="saved"), updates).phases(int(sys.argv[2])):
    values.update([0, 0], [5, 7])
print(values.local_entries()[1][0])
END
run() { timeout 40 relay run -n 1 --no-pin "$python" phases.py "$@"; }
[[ $(run add 1) == 12 && $(run add 2) == 24 ]] || verdict 2 "the control went wrong"
greatest=$(run max 3) || verdict 0 "OK: the commit was refused"
verdict 1 "BUG: sums were restored as maxima, so the greatest of 5 and 7 is $greatest"
