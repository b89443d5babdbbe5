#!/usr/bin/env bash
# Promise (docs/guarantees.md): with a pause limit, a hung process does not hold up the job for ever.
# Rank 1 hangs on its own host, and rank 0 aborts before the limit has passed.
source "$(dirname "$0")/common.bash"
build ending
node() {
  exec timeout -k 2 30 relay run -n 1 --nodes 2 --node-rank "$1" --rendezvous "$rendezvous" --pause-limit 5 \
    sh -c '[ $RELAY_RANK = 1 ] && exec ./ending hang; exec ./ending abort'
}
node 1 &
launchers+=($!)
(node 0)
[[ $? == 1 ]] || verdict 2 "the job did not start"
wait "${launchers[0]}"
[[ $? == 124 ]] || verdict 0 "OK: the launcher ended by itself"
verdict 1 "BUG: the job has ended, and the hung rank's launcher is still there"
