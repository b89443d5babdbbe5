#!/usr/bin/env bash
# Promise (docs/guarantees.md): "A node whose processes have died still votes". Of three launchers, the
# first one's process crashes, and it leaves to be started again while the others wait for that. Then the
# second is killed. With the first one's vote, the third would go on.
# shellcheck disable=SC1091,SC2154,SC2016,SC2046,SC2086
source "$(dirname "$0")/common.bash"
build member
for node in 0 1 2; do
  RELAY_REPLACEMENT_WAIT_S=8 relay run -n 1 --nodes 3 --node-rank $node --rendezvous "$rendezvous" \
    ./member >log$node 2>&1 &
  launchers+=($!)
done
within 15 '[[ -s pid.0 && -s pid.1 && -s pid.2 ]]' || verdict 2 "the job did not start"
kill -KILL $(<pid.0)
within 5 '! kill -0 ${launchers[0]}'
{ kill -KILL ${launchers[1]}; within 20 'grep -q "generation 1\|gave up" log2'; } 2>/dev/null
cat log2
grep -q 'generation 1' log2 && verdict 0 "OK: the majority went on"
verdict 1 "BUG: a node that had left to be replaced did not count, and the survivor was refused"
