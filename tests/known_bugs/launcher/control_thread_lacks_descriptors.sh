#!/usr/bin/env bash
# Promise (docs/state.md): a process that is refused descriptors is lost. Here Relay's own thread is refused first.
# shellcheck disable=SC1091
source "$(dirname "$0")/common.bash"
build committer
for spare in -8 -2 -6 -4 0 -7 -5 -3 -1; do
  rm -f pid.* log
  relay run -n 4 --emulate-nodes 4 --no-pin --restart ./committer 'sleep 0.05' >log 2>&1 &
  launchers=($!)
  within 30 'grep -q "^size 4" log && [[ -s pid.0 && -s pid.1 ]]' || verdict 2 "the job did not start"
  descriptors=("/proc/$(<pid.1)/fd/"*)
  prlimit --pid "$(<pid.1)" --nofile=$((${#descriptors[@]} + spare))
  kill -KILL "$(<pid.0)"
  within 4 '! kill -0 $!' && grep -q "Too many open files" log &&
    verdict 1 "BUG: one process's lack of descriptors ended the job"
  kill -KILL "${launchers[@]}"
  wait
done 2>/dev/null
verdict 0 "OK: the others went on"
