# shellcheck shell=bash
# Six hosts of namespaces need 30 entries of the neighbour table. Its limit belongs to the whole
# kernel, so only a guest may lower it. A job that does not fit must say what to raise.
# shellcheck source=/dev/null
source modules.sh
export RELAY_SECRET=0123456789abcdef
hosts=(0 1 2 3 4 5)

make_hosts() {
  local host
  load veth bridge
  ip link add switch up type bridge
  for host in "${hosts[@]}"; do
    ip netns add "host$host"
    ip link add "port$host" up master switch type veth peer name eth0 netns "host$host"
    ip -n "host$host" address add "10.1.0.1$host/24" dev eth0
    ip -n "host$host" link set eth0 up
    ip -n "host$host" link set lo up
  done
}

run_job_with_entries() {
  local host launcher launchers=() code=0
  echo $(($1 / 8)) >/proc/sys/net/ipv4/neigh/default/gc_thresh1
  echo $(($1 / 2)) >/proc/sys/net/ipv4/neigh/default/gc_thresh2
  echo "$1" >/proc/sys/net/ipv4/neigh/default/gc_thresh3
  for host in "${hosts[@]}"; do ip -n "host$host" neighbour flush all; done
  for host in "${hosts[@]}"; do
    nsenter "--net=/run/netns/host$host" relay run --no-pin -n 1 --nodes "${#hosts[@]}" \
      --node-rank "$host" --name "job$1" --rendezvous 10.1.0.10:7000 --startup-timeout 20 \
      relay-bench --items 2000 >"/tmp/out$host" 2>&1 &
    launchers+=($!)
  done
  for launcher in "${launchers[@]}"; do wait "$launcher" || code=1; done
  cat /tmp/out0
  return "$code"
}

make_hosts
run_job_with_entries 80
if run_job_with_entries 8; then exit 1; fi
for host in "${hosts[@]}"; do
  grep -q 'raise net.ipv4.neigh.default.gc_thresh3 from 8 ' "/tmp/out$host"
done
