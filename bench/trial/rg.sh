#!/bin/bash
# rg.sh DIR NODES PER WITH
[ $$ = 1 ] || exec unshare --net --pid --fork --kill-child --mount-proc "$0" "$@"
D=$(realpath $1); H=$(dirname $(realpath $0)); w=$(mktemp -d); cd $w
ip link set lo up; ulimit -n "$(ulimit -Hn)"
export RELAY_SECRET=$(head -c 24 /dev/urandom | base64) RELAY_JOB_NAME=rg-$(date +%s%N)
for ((n=0;n<$2;++n)); do $D/relay run --no-pin -n $3 --nodes $2 --node-rank $n --startup-timeout 300 --listen-address 127.0.$((n/250)).$((n%250+1)) --rendezvous 127.0.0.1:7000 $D/rg $4 >>out 2>&1 & P[n]=$!; done
for ((t=0;t<3000;++t)); do grep -q joined out && break; sleep .1; done; echo "start $SECONDS s"; sleep 3
touch go; sleep 1
if [ -n "$PERF" ]; then perf record -q -F 2000 -o $H/lead.perf -p ${P[0]} & A=$!; perf record -q -F 500 -g -o $H/all.perf -C $PERF & B=$!; fi
for ((t=SECONDS+${LIM:-25};SECONDS<t;)); do [ $(grep -c ^R out) -ge $(($2*$3-1)) ] && break; sleep .3; done
[ -n "$PERF" ] && { kill -TERM $A $B; wait $A $B; }
python3 $H/sum.py out; grep -v '^[RKj]' out | head -3; rm -rf $w
