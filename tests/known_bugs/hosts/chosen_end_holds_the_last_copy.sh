#!/bin/bash
# Where Relay can choose which end of a dead path to lose, it keeps the commit. Here nobody can bridge hosts 1 and 2, and
# the processes of hosts 0 and 4 crash before that times out. Host 2 has the last copy of some of their parts.
# With CONTROL=1 host 1 is cut off from all, which leaves no choice.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/common.bash"

# kill_paths HOST PEERS...
kill_paths() {
  for peer in "${@:2}"; do
    rule ip saddr "10.77.0.1$1" ip daddr "10.77.0.1$peer" drop
    rule ip saddr "10.77.0.1$peer" ip daddr "10.77.0.1$1" drop
  done
}
# Host 3 stays either way. The client finishes an epoch only after it has restored.
is_restored() { grep -q '^done .* on 3$' out3; }
is_gone() { grep -q 'the committed state is gone' out*; }
is_named() { grep -q '^failed .* excluded' "out$1"; }

RECOVERS=1 COMMITS=1 ITEMS=300 start 6 --timeout 6
kill_paths 1 2 0 4
if [ "$CONTROL" ]; then cut_off 1; else kill_paths 2 3 5; fi
sleep 2
for host in 0 4; do ip netns pids "h$host" | grep -vx "${launcher[host]}" | xargs kill -USR1; done
for _ in {1..100}; do is_restored || is_gone && break; sleep 0.2; done
is_restored && { echo "ok: the commit was kept"; exit 0; }
if ! is_gone || ! is_named 2 || is_named 1; then
  grep -v ^done out*; echo "could not run: the job met another end"; exit 2
fi
echo "BUG: host 2 was named in place of host 1, and $(grep -ho 'the committed state is gone.*' out* | head -1)"; exit 1
