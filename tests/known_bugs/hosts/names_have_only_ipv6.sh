#!/usr/bin/env bash
# Promise (docs/launchers.md): "By default, each host uses the address by which it reaches rank 0's host
# name". Here that name has only an IPv6 address. The variables are those that Open MPI sets.
source "$(dirname "$0")/common.bash"
# From here, the shells of other tests seem to have ended, and rank 0 would remove their notes.
mount -t tmpfs none /run
ip netns add h0; ip netns add h1; ip -n h0 link add eth0 type veth peer eth0 netns h1
for h in 0 1; do
  ip -n h$h addr add fd00:77::1$h/64 dev eth0 nodad || { echo "could not run: needs IPv6"; exit 2; }
  ip -n h$h link set eth0 up; ip -n h$h link set lo up
done
printf 'fd00:77::10 h0\nfd00:77::11 h1\n' >hosts; mount --bind hosts /etc/hosts
export RELAY_JOIN_DIR=$work OMPI_COMM_WORLD_SIZE=2 PMIX_NAMESPACE=$work RELAY_STARTUP_TIMEOUT_S=4
[ "$CONTROL" ] && export RELAY_INTERFACE=fd00:77::/64
for h in 0 1; do
  OMPI_COMM_WORLD_RANK=$h ip netns exec h$h unshare --uts sh -c "hostname h$h; exec ./client" >out$h 2>&1 &
  disown
done
for _ in {1..300}; do
  grep -qs ^done out0 && { echo "OK: the job started"; exit 0; }
  grep -hs "did not start" out0 && { echo "BUG: the job did not start"; exit 1; }
  sleep 0.1
done
cat out*; echo "could not run: no outcome"; exit 2
