#!/bin/bash
# G18: a cut that heals well within the timeout only delays. The kernel ends a connection with unanswered data after
# net.ipv4.tcp_retries2 tries: about 15 minutes by default, whatever RELAY_TIMEOUT_S says, and about 13 s on hosts that have
# set 5, as several databases advise. Here these hosts have 5, and one is cut off for 20 s. With CONTROL=1 they keep 15.
source "$(dirname "$0")/common.bash"

start 3
[ "$CONTROL" ] || for h in 0 1 2; do ip netns exec h$h sysctl -qw net.ipv4.tcp_retries2=5; done
cut_off 1; sleep 20; heal
goes_on 40 && { echo "ok: the cut only delayed"; exit 0; }
echo "BUG: a cut of 20 s, at a timeout of 30 s: $(grep -h ^failed out0 | cut -d' ' -f3-)"; exit 1
