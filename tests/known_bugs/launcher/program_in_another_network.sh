#!/usr/bin/env bash
# Promise (docs/launchers.md): a rank has failed if its program could not join. The wrapper closes
# inherited descriptors, gives the program a network namespace, and ignores its exit code.
source "$(dirname "$0")/common.bash"
container=(unshare --net)
((EUID == 0)) || container+=(--map-current-user)
"${container[@]}" true || verdict 2 "could not make a namespace"
driver='import subprocess, sys; print("code", subprocess.run(sys.argv[1:]).returncode)'
timeout 60 relay run -n 1 python3 -c "$driver" "${container[@]}" relay-bench --items 1000 >log 2>&1 ||
  verdict 0 "OK: the launcher failed the job"
grep -q '^code 0' log && verdict 0 "OK: the program ran"
verdict 1 "BUG: the launcher exited with 0, and the program could not join"
