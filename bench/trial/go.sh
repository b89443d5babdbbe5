#!/bin/bash
ulimit -n $(ulimit -Hn); B=build/bin; n=$(($(cat /tmp/n 2>/dev/null || echo 0)+1)); echo $n >/tmp/n
job() { TIMEFORMAT="$1 %R s user %U sys %S"; time $B/relay run -n 4096 --emulate-nodes 256 $B/relay-bench --items 0 | grep -c "verified  yes"; }
job new; TRIAL_FULL=1 job full
if [ $n = 1 ]; then
 (while :; do awk '/^cpu /{print $5}' /proc/stat; sleep .25; done >/tmp/idle) & S=$!; job again; kill $S
 awk 'NR>1{printf "%d ",($1-p)/8}{p=$1}' /tmp/idle; echo idle%
 LIM=15 timeout 40 bench/trial/rg.sh $B 272 16 1 | cut -c1-250
elif [ $n = 2 ]; then LIM=20 timeout 70 bench/trial/rg.sh $B 500 16 1| cut -c1-250;  TRIAL_ASK=1 LIM=20 timeout 70 bench/trial/rg.sh $B 500 16 1| cut -c1-250
else perf record -q -a -F 200 -o /tmp/p $B/relay run -n 4096 --emulate-nodes 256 $B/relay-bench --items 0 >/dev/null
 for s in comm,dso:10 sym:40; do perf report -i /tmp/p --stdio --sort ${s%:*} 2>/dev/null | grep -v '^$\|^#' | head -${s#*:} | tr -s ' '| cut -c1-42; done
fi
