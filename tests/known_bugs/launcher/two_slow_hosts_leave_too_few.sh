#!/usr/bin/env bash
# Promise (docs/launchers.md): with --drain-slow, half of the processes stay. Of five hosts, one is lost and two are slow.
# shellcheck disable=SC2016,SC1091,SC2154
source "$(dirname "$0")/common.bash"
unshare --uts true || verdict 2 "needs root"
build committer
for node in 0 1 2 3 4; do
  # The kernel may share out processor time by sessions.
  setsid unshare --uts sh -c 'hostname "$0" && exec "$@"' host$node \
    relay run -n 1 --no-pin --nodes 5 --node-rank $node --rendezvous "$rendezvous" --drain-slow \
    ./committer >log$node 2>&1 &
  launchers+=($!)
done
within 40 'grep -q "^size 5" log0' || verdict 2 "the job did not start"
kill -KILL "$(<pid.4)"
within 40 'grep -q "^size 4" log0' || verdict 2 "the job did not go on"
python3 -c 'import contextlib, os, signal, sys, time
handles = [os.pidfd_open(int(pid)) for pid in sys.argv[1:]]
while True:
    for number, seconds in (signal.SIGSTOP, 0.38), (signal.SIGCONT, 0.02):
        for handle in handles:
            with contextlib.suppress(ProcessLookupError):
                signal.pidfd_send_signal(handle, number)
        time.sleep(seconds)' "$(<pid.2)" "$(<pid.3)" &
launchers+=($!)
within 30 'grep -q "^size 2" log0' && verdict 1 "BUG: only 2 of 5 processes have stayed"
grep -q "^size 3" log0 || verdict 2 "no host was drained: $(grep -v ^size log?)"
verdict 0 "OK: 3 of 5 processes have stayed"
