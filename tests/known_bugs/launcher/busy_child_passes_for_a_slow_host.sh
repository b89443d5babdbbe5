#!/usr/bin/env bash
# Promise (docs/launchers.md): a host that merely has more work is not named. Here rank 0 has it in a child process.
# shellcheck disable=SC2016,SC1091,SC2154
source "$(dirname "$0")/common.bash"
build committer
head -c 10M /dev/urandom >data
for node in 0 1 2 3; do
  relay run -n 1 --no-pin --nodes 4 --node-rank $node --rendezvous "$rendezvous" \
    ./committer 'gzip <data >/dev/null' >log$node 2>&1 &
  launchers+=($!)
done
within 40 'grep -q "^size 4" log0' || verdict 2 "the job did not start"
within 30 'grep -q "is the cause" log?' || verdict 0 "OK: nobody was named"
verdict 1 "BUG: $(grep -h "is the cause" log?)"
