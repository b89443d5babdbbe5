#!/usr/bin/env bash
# Promise (docs/launchers.md): the exit code is 0 only if the job finished. The wrapper detaches the
# program from its process group and its descriptors, and does not wait. The launcher begins with a
# child, so it can't tell whose an orphan is.
source "$(dirname "$0")/common.bash"
driver='import subprocess, sys; subprocess.Popen(sys.argv[1:], start_new_session=True)'
timeout 60 sh -c 'sleep 1 & exec "$@"' sh relay run -n 1 python3 -c "$driver" \
  sh -c 'sleep 1; relay-bench --items 1000; echo $? >code' >log 2>&1 ||
  verdict 0 "OK: the launcher failed the job"
within 30 '[ -s code ]' || verdict 2 "the program did not end"
(($(<code) == 0)) && verdict 0 "OK: the program ran"
verdict 1 "BUG: the launcher exited with 0, and the program could not join"
