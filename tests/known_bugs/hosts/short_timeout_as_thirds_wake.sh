#!/bin/bash
# A pause, a dead path and a short cut only delay. Here the path between hosts 3 and 4 is dead, and all but host 4 are
# paused for longer than the short timeout. With CONTROL=1 the job has no short timeout.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/common.bash"

kill_path() { rule ip saddr 10.61.0.13 ip daddr 10.61.0.14 drop; rule ip saddr 10.61.0.14 ip daddr 10.61.0.13 drop; }
# signal NAME HOSTS...: to all that runs on them.
signal() { for host in "${@:2}"; do ip netns pids "h$host" | xargs kill "-$1"; done; }

[ "$CONTROL" ] || options=(--short-timeout 8)
RECOVERS=1 COMMITS=1 start 5 "${options[@]}"
kill_path
sleep 4
goes_on 10 || { cat out*; echo "could not run: the dead path was not bridged"; exit 2; }
signal STOP 0 1 2 3
sleep 4.5
cut_off 0; cut_off 4
sleep 1.4
heal; kill_path
sleep 12
signal CONT 0 1 2 3
sleep 3
goes_on 10 && { echo "ok: no epoch failed"; exit 0; }
grep -q '^failed .* regrouping 0 named' out* || { cat out*; echo "could not run: the job met another end"; exit 2; }
echo "BUG: an epoch failed for nothing: $(grep -h ^failed out* | head -1 | cut -d' ' -f3-)"; exit 1
