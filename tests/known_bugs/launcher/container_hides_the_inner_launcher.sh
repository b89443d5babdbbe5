#!/usr/bin/env bash
# L3: a program "keeps the launcher's ranks". A rank of `mpirun -n 1` calls `srun -n 2`, whose tasks each have a PID namespace
# and so can't see which launcher is the nearer. The variables are those that the two set. It needs root, or user namespaces.
source "$(dirname "$0")/common.bash"
container=(unshare --pid --fork --kill-child)
((EUID == 0)) || container+=(--map-current-user)
"${container[@]}" true || verdict 2 "could not make a namespace"
export RELAY_JOIN_DIR=$folder OMPI_COMM_WORLD_SIZE=1 OMPI_COMM_WORLD_RANK=0 PMIX_NAMESPACE=case
export SLURM_JOB_ID=7 SLURM_STEP_ID=0 SLURM_STEP_NUM_TASKS=2
for rank in 0 1; do
  SLURM_PROCID=$rank "${container[@]}" relay-bench --items 1000 --json >log$rank 2>&1 &
  launchers+=($!)
done
wait
grep -q '"processes":1,' log0 && verdict 1 "BUG: each of srun's two tasks was a job of one"
cat log0
verdict 0 "OK: they made one job, or were told why not"
