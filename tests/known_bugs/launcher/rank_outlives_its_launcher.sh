#!/usr/bin/env bash
# Promise (docs/launchers.md): `relay run` takes its processes along if it dies. A Python driver
# closes the inherited descriptors, and gives the program a session of its own.
source "$(dirname "$0")/common.bash"
build ending
relay run -n 1 python3 -c 'import subprocess
program = subprocess.Popen(["./ending", "linger-for-ever"], start_new_session=True)
print(program.pid, file=open("pid", "w"), flush=True)
program.wait()' >log 2>&1 &
launchers+=($!)
within 60 '[[ -s pid && -e joined ]]' || verdict 2 "the job did not start"
program=$(<pid)
kill -KILL "${launchers[0]}"
within 5 '! grep -q "^State:\s*[^Z[:space:]]" /proc/$program/status' && verdict 0 "OK: it ended too"
launchers+=("$program")
verdict 1 "BUG: the program runs on after its launcher was killed"
