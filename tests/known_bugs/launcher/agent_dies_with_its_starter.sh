#!/usr/bin/env bash
# Promise (docs/guarantees.md): "No process is special once the job has formed: rank 0 may die like any
# other". Under mpirun or srun with a container for each rank that has its own process ids (Apptainer's
# --containall or --pid), the agent lives in its starter's, and is killed when that rank crashes. Here
# ranks 0 and 1 share the first of three hosts. The variables are those that Open MPI sets. It needs root.
if [[ -z $IS_INSIDE ]]; then
  unshare --net true || { echo "could not make a namespace"; exit 2; }
  IS_INSIDE=1 exec unshare --net --mount --pid --fork --kill-child --mount-proc bash -c '"$0"; exit' "$0"
fi
source "$(dirname "$0")/common.bash"
build member
# From here, the shells of other tests seem to have ended, and rank 0 would remove their notes.
mkdir -p /run/netns && mount -t tmpfs tmpfs /run/netns && ip link add hub up type bridge || verdict 2 "no network"
for host in 0 1 2; do
  ip netns add h$host && ip link add v$host up master hub type veth peer name eth netns h$host
  ip -n h$host address add 10.9.0.$((host + 1))/24 dev eth
  ip -n h$host link set eth up && ip -n h$host link set lo up
done
export RELAY_JOIN_DIR=$folder RELAY_INTERFACE=eth OMPI_COMM_WORLD_SIZE=4 PMIX_NAMESPACE=case
hosts=(0 0 1 2)
for rank in 0 1 2 3; do
  OMPI_COMM_WORLD_RANK=$rank ip netns exec h${hosts[rank]} unshare --pid --fork --kill-child ./member >log$rank 2>&1 &
  launchers+=($!)
done
within 15 'grep -q running log0 && grep -q running log1' || verdict 2 "the job did not start"
{ kill -KILL ${launchers[0]}; within 10 'grep -q "generation 1\|gave up" log1'; } 2>/dev/null
cat log1
grep -q 'generation 1' log1 && verdict 0 "OK: the others regrouped without rank 0"
verdict 1 "BUG: rank 0's crash took the agent along, and its healthy neighbour was excluded"
