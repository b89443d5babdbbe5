#!/bin/bash
# "A cut does not count towards" the pause limit. On a slow network a cut can catch an answer whose
# question has been acknowledged. Here host 1's packets with data are dropped for a moment longer at each end.
source "$(dirname "$0")/common.bash"

start 3 --timeout 30 --pause-limit 2
for seconds in 3.2 3.5 2.9 3.8; do
  rule ip saddr 10.77.0.11 ip length gt 80 drop; sleep 0.3
  cut_off 1; sleep $seconds
  nft "flush chain bridge t c; add rule bridge t c ip saddr 10.77.0.11 ip length gt 80 drop"; sleep 0.5; heal
  goes_on 20 || break
  sleep 1
done
grep -h ^failed out* | head -n 1 | grep . || { echo "ok: the job goes on"; exit 0; }
echo "BUG: a short cut failed the job"; exit 1
