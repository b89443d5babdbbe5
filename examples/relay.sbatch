#!/bin/bash
# A Relay job under Slurm that outlives the loss of a process or of a whole node.
#
#   sbatch examples/relay.sbatch
#   sbatch --nodes=256 --ntasks-per-node=16 examples/relay.sbatch --items 80000000
#
#SBATCH --job-name=relay
#SBATCH --nodes=3
#SBATCH --ntasks-per-node=2
#SBATCH --time=10
#SBATCH --output=relay-%j.out
#SBATCH --no-kill

# The fast network, if host names do not lead to it:
# export RELAY_INTERFACE=ib0
# A folder that all nodes share, if your home is not one:
# export RELAY_JOIN_DIR=/scratch/$USER/relay

result=relay-$SLURM_JOB_ID.json
# Without the shell, srun drops the end of the output once a process has died of a signal.
srun --no-kill --kill-on-bad-exit=0 --wait=0 \
  sh -c 'trap : HUP INT TERM USR1 USR2; "$@"; exit' - \
  relay-bench --recover --json "$@" >"$result"

# srun reports a killed process even if the others made up for it, so the result decides.
grep '"verified":true' "$result"
