#!/usr/bin/env bash
# G35: a launcher ends once its job has. Rank 0 crashes, rank 1 is told and dies of a signal, as by an
# uncaught exception, and rank 2 hangs on another host.
source "$(dirname "$0")/common.bash"
build told_and_dies
for node in 0 1; do
  relay run -n $((2 - node)) --nodes 2 --node-rank $node --rendezvous $rendezvous --pause-limit 5 \
    ./told_and_dies > out$node 2>&1 &
  launchers+=($!)
done
within 20 'grep -q told out0' || verdict 2 "nobody was told of the crash"
within 22 "! kill -0 ${launchers[1]}" && verdict 0 "OK: the launcher ended"
verdict 1 "BUG: the hung rank's launcher still waits"
