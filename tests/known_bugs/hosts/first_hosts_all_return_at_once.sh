#!/bin/bash
# A launcher that is started again with --rejoin gets back in. Here a job has moved to a new host, and both of its first
# hosts return together. With CONTROL=1 the second waits until the first has heard of the job.
source "$(dirname "$0")/common.bash"
export RECOVERS=1 RELAY_SECRET=0123456789abcdef0123456789abcdef

# says HOST PATTERN
says() {
  for _ in {1..200}; do
    grep -q "$2" "out$1" && return
    sleep 0.1
  done
  false
}
give_up() { tail -n 3 out*; echo "could not run: $1"; exit 2; }
# launch HOST OPTIONS...
launch() {
  ip netns exec "h$1" relay run -n 1 --no-pin --nodes 2 --node-rank "$@" ./client >"out$1" 2>&1 &
}

start 2 --join-port 7100
ip netns add h2; ip link add v2 up master hub type veth peer eth0 netns h2
ip -n h2 addr add 10.77.0.12/24 dev eth0; ip -n h2 link set eth0 up; ip -n h2 link set lo up
launch 2 --join 10.77.0.11:7100
says 2 "has found the job" || give_up "the new host did not join"
for host in 0 1; do
  ip netns exec "h$host" relay drain --pid "${launcher[host]}" --rank="$host" --wait 20 || give_up "a drain failed"
done
says 2 "^done .* on 1$" || give_up "the new host did not take over"

launch 0 --rejoin --rendezvous 10.77.0.10:7000
[ -z "$CONTROL" ] || says 0 "still running"
launch 1 --rejoin --rendezvous 10.77.0.10:7000
says 0 "still running\|no job to rejoin" || give_up "the first host said nothing"
grep -q "no job to rejoin" out0 || { echo "ok: they have found the job"; exit 0; }
echo "BUG: they are told that no launcher is left, while the job runs"; exit 1
