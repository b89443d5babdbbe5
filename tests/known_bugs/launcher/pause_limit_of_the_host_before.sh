#!/usr/bin/env bash
# Promise (docs/guarantees.md): "An opt-in pause limit turns a pause into a loss". Of four launchers, all but
# the third have a limit. The process of the fourth is stopped.
source "$(dirname "$0")/common.bash"
build member
for node in 0 1 2 3; do
  relay run -n 1 --nodes 4 --node-rank $node --rendezvous "$rendezvous" \
    $( ((node == 2)) || echo --pause-limit 2) ./member >log$node 2>&1 &
  launchers+=($!)
done
within 15 '[[ -s pid.0 && -s pid.1 && -s pid.2 && -s pid.3 ]]' || verdict 2 "the job did not start"
stopped=$(<pid.3)
launchers+=($stopped)
kill -STOP $stopped
within 8 'grep -q "generation 1" log0' && verdict 0 "OK: the paused rank was named"
cat log0
verdict 1 "BUG: at a pause limit of 2 s, the paused rank was not named in 7 s"
